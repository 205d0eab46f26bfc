# When a gateway is ready

**Problem.** `/readyz` looked only at a process's replicas and disk. A gateway has neither, so it answered 200 without a quorum.

| Rule for 503 | Verdict |
|---|---|
| Any group lacks a leader | Every election would take all gateways out of a load balancer at once. |
| Any group has lacked one for longer than an election | One lost shard would take all gateways out. Members could then not renew, and would lose their leases. |
| The ledger has lacked one for 4.25 s, or has never had one | Chosen. After that time the gateway refuses the ledger's requests anyway. |

The first two were rejected by argument, and not built. A gateway that is cut off from a shard alone stays ready; its members leave it because it reports a defect.

**Measured** once, on three real gateways polled every 50 ms: no 503 when the ledger's leader was paused or killed; 503 from all within 5.7 s of pausing the leader of a ledger that had lost another voter; 200 again 0.1 s after it resumed.
