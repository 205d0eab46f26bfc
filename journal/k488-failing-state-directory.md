# K488: a full or deleted state directory ended the running task

A model testing the client filled the disk under a member of 4.4 million records, and deleted the state directory of another. The first lost its trained task to a bare `OSError`; the second could not load its next model.

**Cause.** The queues, their index and the model's copy each created an unlinked file in the directory, and assumed that it exists and has room.

**Fix.** `open_unlinked_file` creates the directory again. The queues and the index share `SpillFile`, and keep in memory what it cannot write; each later write tries the disk again.
The download for a rebase falls back to memory, since its task is already trained. The download at a task's start still raises `InputError`, which loses no training.

**Cost.** While the disk is full, up to 32 bytes of memory per record, and one copy of the model during a rebase.

`tests/client/test_failing_state_directory.py` shows each case.
