# K524: a volume's `lost+found` kept `bodega up` from starting

**Found by** a model testing the operator's tools without root. With a node's `data/` on an ext4 volume of its own, `up`, `audit` and `node confirm-config` failed with `EACCES`. No release had this.

**Cause.** K403's fix replaced `Path.glob` with a function that reports every error, also for the directory that only root may read.

**Fix.** No `*` matches `lost+found`.

**Test.** `test_pattern_does_not_enter_the_unreadable_directory_of_a_volume` in `tests/runtime/test_paths.py`.
