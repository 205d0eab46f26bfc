# K147: a process that had lost its run markers refused to start

**Found by** seed 71000357 of the simulator, in which a data directory came back without both `run-id-*` files.

**Cause.** The first fix of [K119](k119-previous-runs-data.md) took the absence of those files as evidence of another run.

**Fix.** The files are gone. The run id is inside files that the data needs anyway, and only an intact one can refuse a start. A missing or damaged one is repaired like any other damage.

**Tests.** `test_process_starts_after_losing_the_top_level_files_of_its_directory` and `test_damaged_run_id_does_not_stop_the_start`.

**Cost.** None. The check of the markers every second is gone.
