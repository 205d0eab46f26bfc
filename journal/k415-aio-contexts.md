# K415: direct reads used up the kernel's AIO contexts

**Found by** a model testing the servers with the capacity plan's settings. After two drains, `io_setup` failed with `EAGAIN`, and shards stopped answering.

**Cause.** Each index kept up to four idle readers until its replica closed. `fs.aio-max-nr` allows 128 per machine by default.

**Fix.** A process's indexes share their idle readers, so their number follows the concurrent reads instead of the shards that were ever led.
A reader that gets no context reads its ranges one by one, and asks again for its next batch.

**Cost.** Without a context, a batch's reads do not overlap.

**Tests.** `tests/index/test_aio_contexts.py`.
