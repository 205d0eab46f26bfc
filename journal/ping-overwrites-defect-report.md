# A ping's reply overwrote a newer defect report

**Found by** `test_no_claim_or_update_waits_three_seconds[lose_packets]`, when a new request of the aggregator's shifted its schedule.

**Symptom.** One gateway never told its members to avoid a server that was losing packets.

**Cause.** After a retransmission, the reply to a ping and the server's later report arrived together. The report was recorded at once, and the reply, without the defect, one
iteration of the event loop later. A report is sent only once.

**Fix.** The monitor records the connection's latest report instead of the reply's.

**Test.** The same one, in `tests/simulation/test_gray_failures.py`.

**Cost.** None.
