# K187: Updates waited over 22 s after zone cuts

**Found by** rerunning a case of a model that tested histories: 560 sessions in two processes, 280 updates per second, two zone cuts of 10 s, and everything on three cores.

**Cause.** A trace of every call showed that the slowest updates began before the first cut, and made up to 17 calls of 1 to 3 s each. They did not wait in any one queue.
For the first 20 s, members and gateways spent most of their CPU time on TLS handshakes, nearly eight per session.

- A member took the lag of its own event loop for a gateway's silence, and connected to further gateways, which added to the lag.
- A call to another gateway was abandoned 1 s after the dial although its handshake had begun, and after 0.25 s in a member's first seconds. The retry dialed the next gateway.
- A failed upload took four round trips before it was sent again: to a store, to the ledger for an earlier verdict, for the topology, and to a store again. Then the second cut failed it again.

**Fix.** A member extends a gateway's time to answer by eight times its event loop's sustained lag, up to 3 s, and spaces its connection attempts as much. From 1 s on, it postpones standby and bulk connections.
TCP and TLS have separate timeouts on a call to another gateway. The retry takes two round trips, and one if the chunk never got its credit.

**Attempts.** Inferring the overload from the duration of earlier TCP connects left 35 s, and 29 s with the shorter retry. The shorter retry alone gave 43 s in its one run.

**Result.** The longest wait was 15.6, 17.2 and 18.5 s, and 4.2 s without the cuts; the old code then gave 24.8 s. While the machine was slower, a nearly final version gave 19.6 and 20.4 s, and the old code 31 to 40 s.
Three cores cannot carry this load, so the result still depends on their speed.

**Tests.** `tests/transport/test_busy_member.py` and `tests/simulation/test_upload_retries.py`.

**Cost.** A member whose event loop lags suspects a dead gateway up to 3 s later. While it lags by over 0.125 s it opens no standby, so a failover may need a handshake.
