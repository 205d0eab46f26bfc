# K594: `SyncBatchNorm` counts a filler

**Found by** a model that compared the documents with the code. It is open.

**Cause.** A rank that lacks a batch repeats another one, and restores its own statistics afterwards. A synchronized layer has already sent those rows to the other ranks.

**Why it stays.** The other ranks cannot subtract the rows, and every rank must take part in the exchange. Refusing the layer would refuse a common, otherwise correct use.

**Attempt.** PyTorch's layer leaves a rank with an empty input out of the statistics. Hooks therefore gave the layer none of a filler's rows, and returned its input plus the sum of the empty output, so that the backward pass still joins the exchange.
With a stand-in on two CPU ranks, the variance was then 1/2. The hooks were dropped, because the real layer has no CPU kernels and could not be run, and a mistake would block all ranks.
Its source shows one such risk: an empty rank sends its statistics in the input's dtype, which under autocast is not that of the other ranks.

**Test.** The expected failure `test_synchronized_statistics_do_not_count_a_filler` in `tests/integrations/test_distributed.py`: the running variance of 0 and 1 is 1/3 instead of 1/2.
`SyncBatchNorm` needs a GPU, so the test gives a `BatchNorm1d` the rows of all ranks. The real layer was not run.
