# Keeping a task's training after a lost lease

**Problem.** A pause of 35 s discarded a task of about 3,000 trained records although no other member existed. Real tasks last minutes to hours.

| Option | Why not, or why |
|---|---|
| Longer leases | Every takeover gets slower. |
| Let the ledger revive a session whose tags are untouched | Expiry would no longer be final, and only the shards know whether a tag was taken: a two-phase commit. |
| Accept the update for the records that are still free | The weight change contains the others too, which breaks P2. |
| **Claim the tags again in a new session** | Chosen. No server changes, so the servers' safety argument does not either. |

The new session claims nothing else until every open task is recovered or lost. Otherwise a local duplicate of one of the task's records could
enter the hot queue under the same offset. It first waits for the verdicts in flight, since one of them may be an acceptance. All of this
is limited to 15 s, so that a shard without a leader does not stop the client's other work.

## Cases found while designing it

| Case | Handling |
|---|---|
| Records that were read ahead, but not yielded | They leave the task, so losing one costs nothing. A lock orders this against a trainer thread that checked the lease before the pause. |
| A declined record is marked trained after the recovery | It was not claimed again, and its old offset would name another tag. It has a sentinel offset, and the update is rejected. |
| A partly trained record | `submit` skipped that check after a lost lease, because rejection was certain. The update is now rejected explicitly. The PyTorch loop completes the record first. |
| Some tags are won, or a claim gets no answer | All of them are claimed again at once through the usual path, so none stays held outside a queue. |
| A hung trainer on a flapping link | Each session restarts the ledger's progress timeout. So the task keeps its own, across sessions. |

## Gain

One member on real processes, paused for 35 s under a lease of 30 s, one run each: release 0.2.0 discarded 2,976 trained records and finished 8.8 s after
the resume. Now it kept 3,168, discarded none, and finished after 2.4 s.

`python benchmarks/task_recovery.py` at commit b5187ed: 12 simulated members, tasks of ten leases, and 24 pauses of 1.2 to 10 leases. Trained records that were discarded:

| Shared records | Seed | Distinct records | Without recovery | With |
|---|---|---|---|---|
| A third | 0 | 11,154 | 2,050 | 665 |
| A third | 1 | 11,147 | 1,615 | 865 |
| A third | 2 | 11,151 | 1,385 | 260 |
| All | 0 | 4,660 | 1,725 | 1,565 |

So it saves 65% of the loss with a third shared, and 9% with all shared. The limit is P4: a freed record that another live member has is taken over
within seconds, and one such record loses the task. Tasks of unique records, which come first, are the ones that survive. A killed process has no weight
change left to save. The PyTorch and Hugging Face loops read a whole task at its start, so they need all of its records again, trained or not.

## Checks

The checkers require that an update moves to another session only after its rejection. A planted bug that recovers a task without one of its
records breaks P2 in a fixed scenario. Of 50 random seeds, 8 lost a lease and 7 of those recovered a task; all passed.
