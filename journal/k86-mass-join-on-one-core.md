# K86: A mass join on one core per server collapsed

Seen once in a benchmark, after a slow sync at minute 15 ([overload.md](overload.md)). The retry budget of 0.3.0 addressed it, but the run had not been repeated.

It now was, twice: `bodega bench --scenario crowd` with three cores for the three servers and four for 4,000 clients, on one busy machine without network delay.
For 8 s, `strace` delayed each sync of the registry that first led the ledger by 3 s.

| Servers' cores | Join | Slow syncs at | Healthy leases lost; wrong answers |
|---|---|---|---|
| Their own | 8.7 minutes | Minute 6 | 0; 0 |
| Shared with six busy loops, and with the fix of K85 | 17.2 minutes | Minute 15 | 0; 0 |

Neither collapsed, so no further change was made and there is no new test. In the second, `status` reported groups that did not serve for 90 s after the slow syncs, while updates went on. Later that run showed K181.
