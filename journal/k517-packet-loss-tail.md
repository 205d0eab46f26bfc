# K517: packet loss can delay an update by over 3 s

**Found by** `test_no_claim_or_update_waits_three_seconds[lose_packets]` at c7832632, where an update took 3.39 s with seed 0.

**Cause.** With seed 18, the slow update spent 0.7 s at the lossy store, and 0.6 s in a second upload whose acceptance went to the lossy leader. That leader then refused it for 1.7 s, while
it tried to hand over to two successors in turn: each handover needs messages from it, and TCP's retransmissions delayed them beyond the attempt's second. A third attempt succeeded.
So the delay is a sum of timeouts that the fault can chain; nothing is lost.

That commit added a worker-thread call to the ledger's scrub, which shifts every later random draw of the simulator. The bug is older: b56ce79d fails the same scenario with seeds 18 and 45, of seeds 0 to 90.

**First response.** The added call was taken back, by verifying those rows in the scrub's existing call. That restores the earlier schedule, and does not fix the delay. The test's seed and limits are unchanged.

**Fix.** A degraded leader sends `TimeoutNow` right after its last entries, instead of after their acknowledgement, which saves a round trip on the lossy link.
If the entries are lost, the target campaigns with a shorter log, and at worst an ordinary election follows.
Of seeds 0 to 59, two missed the limit before (3.47 and 3.22 s) and none after. The longest wait was 2.65 s, and the median of each seed's longest fell from 1.50 to 1.42 s.
Sixty seeds cannot show that the rate is zero, and TCP's retransmissions have no bound.

**Tests.** `test_degraded_leader_is_replaced_without_an_acknowledgement_of_its_last_entry`, and seed 18 in `tests/simulation/test_gray_failures.py`.
