# K483: steps that hold the GIL delayed takeovers, deadlines and pauses

**Found by** models testing the client and steering. Beside native steps of 6 to 10 s, a takeover took 41 to 46 s, up to nine steps began after the deadline, and a task began in a pause.

**Causes.** The event loop got about one iteration per step. The deadline was one of its timers. The renewal process kept the lease valid, but dropped the directive of each reply.

**Fix.** When the loop has not run for 0.5 s, the trainer sleeps for 5% of that delay, at most 1 s, before its next step (`client/training/loop_delays.py`). The trainer's thread compares the deadline itself.
The event loop renews by the age of its own last reply, and no task starts while only the renewal process has a recent one.

**Tests.** `tests/client/test_blocked_event_loop.py`.

**Cost.** Up to 5% of such a trainer's time.

**Still open.** No Python code runs during such a step, so one that lasts 30 s misses P4 by itself. A notice that needs a new poll can take a second step.
Only another process could claim meanwhile, and it would need the backlog, the session's receipts and the hot queue, which is the whole client. That was not built.
`test_records_are_taken_over_during_a_native_step` passes with a step that releases the GIL, and is an expected failure with one that holds it.

**Measured after the fix.** One server, a lease of 10 s, and one holder per case that was killed. Its survivor ran `sleep` through `ctypes`, step after step, and the lease expired 2 to 4 s into the first step.
Another process polled the tag. Each case ran once, on 3 shared cores.

| Step, s | 2 | 6 | 10 | 14 | 18 | 25 | 45 | 45, with the GIL released |
|---|---|---|---|---|---|---|---|---|
| From the expiry to the takeover, s | 4.8 | 10.0 | 7.0 | 10.0 | 15.1 | 22.1 | **42.0** | 7.0 |

A Python thread that wakes every 0.05 s ran 885 times during the step that released the GIL, and never during one that held it. From 10 s up, the takeover came within 0.3 s of that step's end.
So a step that holds the GIL for over 30 s after an expiry misses P4 for every client whose Python code shares that interpreter. That does not rule out a client in another process.
Two steps of over 15 s could also miss it; that did not occur in these cases.
