# K447: unaveraged weights of a long task, and a start without a pending update

**Found by** a model testing the model's versions.

## Weights that a long task left unchanged

They kept the newest version's values instead of the weighted mean. Two difference downloads differ even in a frozen weight, so the rebase skipped every weight with a delta of 0.

That noise stays within a block of 256 values, and exact tensors have none. So the rebase now skips only the zeros of blocks that the task has changed. Those remain unaveraged: the client cannot tell whether the other members train them. A frozen weight in a block that only other members change now gets the downloads' noise once per long task.

**Why the rest stays.** The client has two difference downloads and its own delta. A weight that every member has frozen and one that only others train both have a delta of 0 and differing downloads, so its inputs do not separate them. Two ways to get the fact were considered, and neither was built:

- Compare the exact newest version with the exact initial one, which the stores retain. Members cannot list retained versions, so that needs a new request. It would also download 64 bits per F32 weight instead of 3 before the submission, and the newest version would be outdated meanwhile.
- Keep each download's block scales, and treat a change below six times their noise as none. That is a statistical test, so it would now and then change a frozen weight.

## A large update after a small one

The next task did not wait for it, because the client decided that by its last verdict. It now predicts the pending update's share from its size and the concurrent work that the last verdict implies.

## Tests

`tests/client/test_rebase.py` and `tests/client/test_mean_runs.py`.
