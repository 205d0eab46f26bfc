# K482: a stop did not end three waits

**Found by** models testing the client and the recipes. A stopped member waited for ever for silent stores, and for its lease within a long record.

**Cause.** Only calls to a group's leader showed as an outage, and neither `wait_for_lease` nor `submit` looked at the stop.

**Fix.** Transfers whose calls have all failed for 5 s are an outage too, which is also logged. A slow link or a store's queue is none. After a stop, 5 s of an outage end `wait_for_lease`, which closes the session so
that the trainer sees an ordinary lost lease, and 30 s end `submit` with `OutcomeUnknownError`.

**Tests.** The tests of `tests/client/test_stopping.py` whose names begin with `test_stop_ends`.

**Cost.** A stopped Python member gives its last update up in an outage of over 30 s, which it would have outlasted.
