# K44: Under DDP, a plain client per rank put every record into the model twice

A model following other testers' leads found it: each rank's update also contained the other rank's records.

**Cause.** Only `train_task` compared the world size with the task's ranks.

**Fix.** `load_weights` and `submit_weights` refuse a model whose parameters are in a `DistributedDataParallel` of more ranks than the task has, whether they get the wrapper or its module.
Ranks that train separate models are still separate members.

**Test.** `tests/integrations/test_distributed.py`.

**Cost.** A plain client in a process group scans the garbage collector's objects twice per task.
