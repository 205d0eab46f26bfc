# K594: `SyncBatchNorm` counts a filler

**Found by** a model that compared the documents with the code. It is open.

**Cause.** A rank that lacks a batch repeats another one, and restores its own statistics afterwards. A synchronized layer has already sent those rows to the other ranks.

**Why it stays.** The other ranks cannot subtract the rows, and every rank must take part in the exchange. Refusing the layer would refuse a common, otherwise correct use. No fix was tried.

**Test.** The expected failure `test_synchronized_statistics_do_not_count_a_filler` in `tests/integrations/test_distributed.py`: the running variance of 0 and 1 is 1/3 instead of 1/2.
`SyncBatchNorm` needs a GPU, so the test gives a `BatchNorm1d` the rows of all ranks. The real layer was not run.
