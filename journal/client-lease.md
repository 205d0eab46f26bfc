# Keeping a lease alive in a process that may freeze

**Problem.** A training step can hold the GIL or block the event loop for longer than a lease, and losing the lease discards the whole
update. But a client that is stopped, dead or never trains must lose its claims. Leases range from 1 s to minutes.

## Who renews

| Option | Why not, or why |
|---|---|
| The event loop alone | A blocking step starves it. Kept for the simulator and the load generator. |
| A thread | Starved by a native call that holds the GIL. The test uses `ctypes.PyDLL(None).sleep` for two leases. |
| `multiprocessing` | Forks a process that may hold gigabytes and a GPU context, or imports the user's main module again. |
| A subprocess as the only renewer, reporting over a pipe | Not built. Its death leaves nobody renewing, its errors need a protocol, and the pipe fills while the parent is blocked. |
| **The same coroutine in both, sharing 40 bytes** | Chosen. |

The loop renews when the last confirmed renewal is 20% of a lease old, and the subprocess at 30%. So the subprocess normally sends
nothing and has no connection, its death costs nothing until it is restarted, and only the loop has to interpret a refusal. The
deadline and the progress counter are in a mapped, unlinked file, so the trainer's thread checks the lease before each batch without
waking the loop, and sees a fresh deadline at once after a long step. The credentials travel in the same file. The subprocess takes
26 MiB and imports in 0.13 s; it is started before the session is opened, since a 1 s lease may not outlast its start.

It checks before each renewal that the parent is alive and not stopped. Closing the session when the parent dies would speed up
takeover by up to a lease. It was left out, so that a killed client looks the same as a lost machine.

## Timing

Short timeouts were the first plan: several attempts per lease, each cancelled after a quarter of it. But then a ledger that answers
in 0.3 s never confirms a 1 s lease, although it renews it every time. Instead an attempt starts every 15% of the lease while one is due, and
each may run for a whole lease and confirms its own send time. That gives six chances per lease. In virtual time a 1 s lease survives a killed
ledger leader, a paused one, and the loss of half of all renewals (`tests/client/test_leases.py`, one seed each).

## Progress

The counter changes when a batch finishes, when the session holds nothing, and while the trainer waits for a model, a verdict or a
renewal. A session that ends for lack of progress is replaced, but the new one claims nothing until the trainer asks for a task.
Otherwise a hung trainer would win its own records back every hour.

## Bugs found

- The subprocess crashed at start: it cast the whole mapped file, configuration included, to doubles. All 62 tests in virtual time
  had passed, because they renew in the loop. Tests with real processes were added for everything that the subprocess does.
- The first version used `asyncio.create_subprocess_exec` and a pipe for "ready". `kill` raced with asyncio's child watcher ("Unknown
  child process"), and a transport outlived its loop. `Popen`, a flag in the shared file and polling have neither problem.
- A client certificate from another authority, or an expired one, was retried for ever. Under TLS 1.3 the server refuses it after the
  client's handshake has finished, which looks like a lost connection. The client now checks its own certificate first.
- A client with every tag cached waited for the key service, only to tag the test record for `OpenSession`. It now sends the manifest's
  test tag. That is as safe, because the tagger checks every batch against the same tag before it is used or cached.
