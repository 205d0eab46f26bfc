# K108: A ledger clock that was briefly ahead locked out an enrolling member

Found by a model testing long runs.

**Symptom.** With the leader's clock 20 days ahead, a member got a certificate that was valid 13 days later, and another member's last sighting stayed in the future.

**Cause.** The certificate was dated by the leader's clock, and the ledger kept the maximum of all sightings.

**Fix.** An enrolled certificate starts at a fixed past date; its issuer's certificate, which the operator dates, limits the chain. From rule version 4, a new sighting replaces one that is in the future.

**Test.** tests/ledger/test_wall_clock.py.

**Cost.** None. Certificates that were already issued are unchanged.
