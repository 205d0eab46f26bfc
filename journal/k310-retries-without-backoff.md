# K310: After a hedge, a server retried without a backoff

**Found by** a worker of `simulate-seeds` that seemed to hang in `ControlFollower.run`. A dump of another such worker showed that virtual time still advanced:
9.8 million callbacks in 355 virtual seconds. The first guesses, a loop without an `await` and the finalizers of an earlier seed's coroutines, found no support in the code.

**Cause.** `Router.call_leader` ends a backoff when another attempt finishes, since that may be the answer. Once a hedge had put two attempts in flight,
each refusal ended the other's backoff and started a new attempt. Until the group had a leader, the call was repeated once per round trip. Release 0.4.0 has the same loop.

A random scenario also awaited its exclusions before it cleared its faults (K280), so such an outage could last until the timeout of 1,200 virtual seconds.
The earlier hangs left no dump, so it is an inference that they had the same cause.

**Fix.** No attempt starts while a finished one is unprocessed. Each early end of a backoff thus removes an attempt.

| Measure | Before | After |
|---|---|---|
| Calls in 10 s after one hedge, with a round trip of 1 ms (`tests/transport/test_hedge_order.py`) | 8,514 | Under 67 |
| Seed 5000373, with K280 already fixed: callbacks; CPU time | 743,000; 16 s | 333,000; 10 s |

With both bugs, that seed had not ended after 5 CPU-minutes.

**Cost.** Such a call now finds a new leader as late as any other: each retry waits up to 0.3 s.

**The rest of a seed's profile** is flat. Fewer garbage collections and a queue for callbacks that are due at once took six seeds from 44.4 to 41.2 CPU-s
with equal callback counts, in one run each on a busy machine.
