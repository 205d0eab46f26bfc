# K404: `node remove` finished without the round state

Found by a model testing node removal.

**How it showed.** Two silent stores had the only copies of a `mean` run's round state. While members trained, their removal
finished. After the aggregator's next restart no version was published, so accepted updates stayed out of the model.

**Cause.** If a version was published during the count, `count_blob_copies` dropped every blob of the previous one as obsolete.
Consecutive versions share the round state, the anchor and its steps. A silent store makes the count last for a call's timeout,
so a run in training nearly always published meanwhile.

**Fix.** The count keeps each blob that the newer version still lists. Removal, healing, `node add` and `audit` share it.
While no responding store has such a blob, `node remove` says so. `check-stop` and `status` use the stores' own metrics, and are unchanged.

**Failed attempts.** None. **Cost.** No further request in the count.

**Tests.** `tests/node/test_blob_copies.py`.
