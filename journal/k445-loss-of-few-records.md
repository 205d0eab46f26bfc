# K445: the loss of a few records could confirm a guessed text

**Found by** a model testing release 0.5.0. The operator has the model, and can compare the loss of a guess with the reported one.

**Cause.** Every update reported its loss, which rounding to three digits does not hide.

**Fix.** Neither an update nor `bodega evaluate` sends the loss of fewer than 100 distinct records. `evaluate_model` never sees the records, and a token count does not bound their number, so it reports only with a stated `record_count`, and otherwise logs why not.
The command first counted the records that it had read. It now leaves out those that a recipe declines under `--skip-invalid`, and those without a label.

**What remains.** The ledger has an update's exact norm, which the outlier limits need. With known training settings it can confirm a guess too, and docs/security.md now says so. A client cannot hide it, because the stores compute it from the update. Rounding it in the ledger would protect nothing, since the same operator can download the update. Only secure aggregation or differential privacy would, and Bodega has neither. The rounded token count gives only a length. An expected failure finds one record among ten guesses by its norm.

**Cost.** A run whose tasks all have fewer than 100 records has no training curve. A program of 0.5.0 that calls `evaluate_model` must add `record_count` to keep its held-out curve. The examples in docs/steering.md lacked it at first, as a model testing this fix found.

**Tests.** `tests/client/test_steering.py`, `tests/cluster/test_steering_commands.py`, `test_known_report_bugs.py` and `test_declined_records_do_not_count_towards_a_reported_evaluation`.
