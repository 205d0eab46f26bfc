# K88: snapshots that shared a slow link started again and again

**Found by** a model testing the core: 24 shards of an empty server were never repaired over 100 Mbit/s.

**Cause.** Each transfer had its own window of 4 MiB. It asked for the whole window again after 1 s without a chunk of its own, so duplicates filled the link, and it started from zero after 5 s.

**Fix.** A process's transfers from one peer divide one window, and a chunk for any of them is progress for all. For a late chunk the receiver requests none of its bytes. The sender answers
in order, so the chunk is requested again only if that answer arrives first. A transfer ends after 30 s without progress, after 5 s if another source has appeared, or when the sender says that it has no such export.

That alone repaired 270 MB in 49 s and 90 s, with 607 and 1,091 MB sent. The queue delayed the leaders' heartbeats, so the recovering replicas also fetched the log every 0.4 s, and each answer held
entries that they could not use. Such an answer now has none. Then the repair took 29 s and 319 MB.

**Tests.** `test_fetch_that_needs_a_snapshot_gets_no_entries`, `test_transfers_that_share_a_slow_link_send_each_chunk_once` and `test_stalled_transfer_yields_to_a_new_leader`.

**Cost.** A lost chunk takes one more round trip. Several transfers from one peer have 4 to 8 MiB in flight together, or 512 KiB each if that is more, which limits them on a fast link with a long delay.
