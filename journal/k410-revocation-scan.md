# K410: each renewal scanned all revocation ids

Found by a model testing the servers under stress.

**How it showed.** After one reissue per member, renewals took 30 times the CPU, and healthy leases lapsed.

**Cause.** The ids are a list, which each renewal and acceptance searched.

**Fix.** They use a set, which is built once per `Membership`. The stored list is unchanged.

**Failed attempts.** None. **Cost.** The set's memory, and its construction after each revocation.

**Tests.** `tests/ledger/test_revocation_lookup.py`.

**Limit.** Adding an id still copies the list, and the control state's digest is not cached. The reproduction, with 70,000 ids and 4,000 sessions, passed in one run
on 16 shared cores. An earlier attempt on four overloaded cores did not finish its setup.
