# K99: A slow link between a gateway and the servers stopped downloads and claims

A model testing the network found it. At 40 Mbit/s none of 32 downloads finished. At 10 Mbit/s, 20 joining members left four others 4% of their updates, and cost leases.

**Cause.** A gateway had one connection per process, so claims queued behind megabytes of registrations. It failed a call a fixed time after sending it, although the queue advanced. The late reply was discarded, and the retry lengthened the queue.

**Fix.** Registrations and large lookups and reads use a second connection. For those, and for all calls to stores, a reply to an earlier call restarts the timeout. A frame in transit extends it by up to 60 s. Bytes on either connection show that the process is alive.

**Tests.** `tests/gateway/test_slow_server_link.py`. On real processes all 32 downloads finished within 89 s, and the four members had 317 of 360 possible updates accepted, with no lost lease (one run each).

**Cost.** One more connection per gateway and registry or store. On a slow link, a read that hangs at a store may take 65 s to fail. Registrations still wait in the gateway's write buffer, which only the members' own windows bound.

**A regression of that fix.** The timeout had also moved a download to another replica. Without it, one server that sent at 3 Mbit/s kept most downloads of 64 MiB unfinished after 70 s. Now a member hedges a read at another replica after 5 s, unless its own link is slow, and its `BlobReader` ranks the losing store last. Six such downloads took 3 to 8 s (one run). If all stores are slow, the delay becomes twice the winner's latency, and each reader duplicates the reads that were in flight before that. A store that answers within 5 s is not left. Test: `test_download_leaves_a_slow_store_and_duplicates_few_reads`.
