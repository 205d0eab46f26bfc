# K34: leases were shorter than their client believed

A model testing long runs stopped a member's clock for 20 s, as a suspension does. Every later lease was 20 s shorter than the member believed, and it trained about 140 batches of
records that another member had finished. A server clock that was slewed by 8% expired every member.

**Cause.** The ledger backdates a renewal to the client's bound of its send time ([late renewals](late-renewals.md)). The client kept the least clock offset of the
whole session, and counted a whole lease from each request.

**Fix.** The client subtracts the backdating, which the reply's ledger time shows. A reply whose time exceeds the bound for its own arrival refutes the offset, so the client drops the
offset and the earlier lease. Its clock is `CLOCK_BOOTTIME`. The ledger and the messages are unchanged, so a late renewal still cannot extend a dead client's lease.

**Tests.** `test_leases_keep_their_length_when_the_local_clock_falls_behind` and `test_a_backdated_lease_counts_from_its_real_start`.

**Cost.** A request that was really delayed cannot be told from a wrong bound, so its delay counts twice: training pauses sooner while renewals take over a third of a lease.

**What remains.** If all of a machine's clocks stop, as in a paused virtual machine, the client learns that only from its next renewal, up to a fifth of a lease later. A ledger clock that
runs 8% fast ends the last lease before an outage 8% early. The ledger rejects the update in both cases.
