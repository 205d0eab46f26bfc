# K588: Ctrl-C under `tee` discarded the task of a trainer whose workers print

**Found by** a model testing the client: 9 of 20 stops lost their task, with a line every 2 ms per worker.

**Cause.** A thread opened the pipe again only after its reader had exited, and a write in between got EPIPE.

**Fix, test and cost.** Workers no longer write to that pipe; see [K600](k600-unwritable-log.md).
