# 4,000 members at one key service

**Problem.** The service received each batch and refused it if its queue was full, and every waiting call sent a probe each second. A call that waited also looked like a slow link,
so members shrank their batches under overload, which raised the cost per record.

The service's own queue, its three settings and the probes are gone. Requests wait for the transport's credits. A member's first window is urgent, and its windows start in order.
The batch size follows only whether a frame took over 0.25 s to arrive. The smallest batch is 1,008 elements, so that two fit in what a slow link may send without the credit's round trip:
30,000 records at 1 Mbit/s, 300 ms and 2% loss were trained in 53 s, against 67 s with 0.2.0, in one run each and with all other changes.

`benchmarks/key_service_overload.py`: 4,000 members join within 30 s, for 180 s, against one virtual CPU. Three alternating runs; the later version also has the faster kernel.

| | 0.2.0 | With credits |
|---|---|---|
| Refused requests | 131,000, 132,000, 125,000 | 0 |
| First window, p50, s | 57, 39, 47 | 43, 51, 36 |
| First window, p99, s | 163, 119, 134 | 54, 59, 48 |
| The best-served member's records over the worst's | 216, 77, 22 | 1.5, 1.6, 2.0 |
| Thousand records/s | 131, 199, 155 | 177, 158, 202 |
| The same with 16 members | 192, 208, 177 | 232, 218, 262 |
| Peak memory, GiB | 0.9, 1.1, 0.9 | 1.5, 1.4, 1.7 |

## What is still missed

- **The first window.** With four cores its p99 was 33 and 37 s, against 81. It does go first, but in a profile of a join, 59% of one core was OpenSSL's handshakes, and they all run on the event loop.
  Starting handlers without the scheduler changed nothing (34 s), and was not kept. `process_count` divides a node's cores among several loops, but a member connects to each of them.
- **Throughput** should stay within 10% of that with 16 members. Over 20 minutes it was 21% below. We blamed progress reports, whose interval never grew on a connection that always had a waiting call.
  With that fixed, two runs of 13 minutes were 27% and 26% below, so that was not the cause. It has not been traced.
- **Memory** levels off near 1 MiB per tagging member: 4.0 GiB after 20 minutes, 4.0 and 3.8 after 13. Credited requests are bounded by 32 MiB, so we infer that the rest is each connection's TLS buffers, which keep the size of its largest frame.
