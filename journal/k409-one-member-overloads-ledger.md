# K409: one member could overload the ledger

**Found by** a model stressing the servers. 15,000 concurrent certificate renewals of one member caused ten elections in 50 s. 24 acceptances with 2 MB of nested arrays in `metrics` took 2.7 GB.

**Cause.** The renewals all waited for one quorum round, and then signed in one iteration of the event loop. `metrics` had no type, so every array became an object.

**Fix.** A member's requests that check or make signatures wait in a fair queue, of which about a dozen run at once. `metrics` stays encoded, and the ledger decodes it only up to 4,096 bytes.

**Cost.** A larger `metrics` counts as an invalid loss; the update's verdict is the same.

**Tests.** `tests/ledger/test_member_overload.py`.
