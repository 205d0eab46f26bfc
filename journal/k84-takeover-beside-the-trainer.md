# K84: Takeover missed 30 s beside a busy trainer

A model testing the client found takeovers of 44 s and more beside a pure-Python trainer with 15 million records. A model that checked recorded histories
found that an `AsyncClient` takes nothing over while a step blocks its event loop.

**Causes.** The search for freed tags read the spill file with a system call per 128 records, and made a dozen NumPy calls per 32,768. Each released the GIL, and then waited for the trainer to give it back.
And `AsyncClient` ran its pipeline on the caller's loop.

**Fix.** The search reads through a mapping, a million records per step, and rewrites blocks without NumPy. `AsyncClient` runs its pipeline on its own thread, as `Client` does.
`from_parts` and `bodega train`, whose loops nothing blocks, stay on one thread. The fix's tester found that a client which was never closed then outlived `asyncio.run`; it now ends with the caller's loop.

Seconds for one search of every shard, single runs on a loaded machine, beside a thread in `re.findall`:

| Records; shards | Before | A Python set per block (rejected) | Now |
|---|---|---|---|
| 15 million; 3 | 30 | 7 | 5 |
| 50 million; 3 | Unfinished at the run's limit of 50 s | 32 | 22 |
| 50 million; 67 | The same | 21 | 21 |

**Tests.** `test_search_reads_only_the_entries_of_the_freed_tags`, `test_records_are_taken_over_while_a_step_blocks_the_event_loop`.

**Cost.** Without a busy trainer those searches took 0.9, 5.3 and 2.4 s, against 0.6, 2.8 and 2.2. They need up to 80 MB more, and a step blocks the client's loop for about 0.1 s.
A read error of the spill file ends the client with SIGBUS instead of an exception. Each `AsyncClient` has a thread. At 50 million records the margin is small, and a step that holds the GIL in one call for 30 s still delays a takeover.

An [index by fingerprint](takeover-index.md) has since replaced that search.
