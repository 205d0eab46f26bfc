# K114: A model export overwrote any file

**Found by** a model that followed the guides with likely mistakes.

**Symptom.** `model download --credentials member.toml --output member.toml` succeeded, and destroyed the member's only private key. `model export` and `download_model` did the same.

**Cause.** The output path was checked only for being a regular file.

**Fix.** An export replaces only an empty file, or one with a valid safetensors header. Checking only the header's length let a file of I64 tokens pass.
 Refusing every existing file, as the other commands do, would break periodic exports.

**Test.** `test_finished_member_downloads_the_final_model` in `tests/client/test_model_download.py`.

**Cost.** A file in another format must be deleted before an export to its path.
