# K403: a newer Python took an unreadable log for an empty one

**Found by** a model testing the servers on Python 3.12 to 3.14. After 10 s of `EIO` on two servers, 100 of 1,000 confirmed records remained. A shortage of descriptors, or a wrong owner, made replicas discard intact data.

**Cause.** From Python 3.12, `Path.glob` suppresses every `OSError`, and in 3.14 `exists`, `is_dir` and `is_file` do. A failed listing loaded as an empty log, whose first segment was then overwritten. CI ran only 3.11.

**Fix.** `runtime/paths.py` answers the same questions, and raises unless the error proves absence. All of `src/` uses it. Ruff cannot ban a method, so a test parses the source. `make test-newest` runs the storage and signal tests on 3.14.

**Not done.** A new segment is still opened without `O_EXCL`: a last segment with no valid frame is legitimately written again. The readers of record files still call `os.path.isdir` and `os.path.exists`, which hide errors in every version.

**Tests.** `tests/runtime/test_paths.py`.

**Cost.** On 3.11, a listing that is denied now raises, where `glob` returned nothing. CI has one more job.
