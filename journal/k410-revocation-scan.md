# K410: each renewal scanned all revocation ids

Found by a model testing the servers under stress.

**How it showed.** After one reissue per member, renewals took 30 times the CPU, and healthy leases lapsed.

**Cause.** The ids are a list, which each renewal and acceptance searched.

**Fix.** They use a set, which is built once per `Membership`. The stored list is unchanged.

**Failed attempts.** None. **Cost.** The set's memory, and its construction after each revocation.

**Tests.** `tests/ledger/test_revocation_lookup.py`.

**Still open.** Adding an id still searches and copies the list, and the control state's digest is not cached. The reproduction did
not finish its setup on a loaded machine, so the effect on leases is unmeasured.
