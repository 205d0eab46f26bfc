# One upload, replicated by the stores

A member used to send each update to three stores, chosen by a hash of its name, and needed two receipts. That cost it 202 MB for a
67 MB update. The hash ignored zones: with five servers in zones of 2+2+1, two of a blob's three stores could share a zone, and losing that zone
stopped all training for 319 s although every Raft group had its majority.

## Who makes the second copy

| Option | Verdict |
|---|---|
| The member, to three stores in three zones | Fixes zones, but the member still sends three times, and a fixed set waits for its dead members. |
| The gateway | It would have to decode blobs and keep state for each upload. |
| The ledger's log, for small updates | Cheapest for 1 KB, but a second path that no real model uses, on the one process that cannot scale out. Not built. |
| **The first store, to whichever peer is up** | Chosen. Placement is free, so the ledger records the holders. |

The peer gets chunks while they arrive, so it can take the upload over. The first version let it lag without bound: after the first store
was killed, a member sent 204 requests for 142 chunks. The store now delays its answer while the peer is over eight chunks behind.

Acceptance always needed only two copies, and most blobs are deleted within seconds. So the third is made only for a blob that is still
needed after 10 s, or at once when a holder is deactivated. A holder that lost its disk restores its copy at once.
A setting lets large updates [wait longer](store-disk-path.md#the-third-copy) while their holders answer.

Two zones are required only where there are three. With two, no Raft group survives the loss of the larger, and requiring both would
stop uploads whenever the smaller is down, which may be a single server. Stores still prefer the other zone.

## A receipt without its incarnation

`incarnation` was outside the MAC and optional, for clients that dropped it ([update-store.md](update-store.md)). Any client could thus have an
update accepted with no copy left, which blocked the aggregator for ever. Every field is now signed, the norms too, and the exception is gone.
Both copies can still be destroyed after acceptance. `bodega model skip-lost-updates` records that in the ledger, so all aggregators skip the same
updates. It refuses while any store is silent. Publishing a version without the update instead would need no ledger command, but would leave no record.

## Three seconds after a zone is lost

Simulator, 2+2+1 servers, each zone paused in turn, blobs of one and of several chunks. Seconds until six new uploads have receipts, and until five
updates that were accepted just before are published:

| Design | Uploads | Publication |
|---|---|---|
| Timeouts: 1.5 s for a store, 1 s for its peer (6 runs) | 1.0-4.4 | 2.6-5.4 |
| Ping a store while a call is slow; give up after 0.75 s of silence (6 runs) | 0.8-3.2 | 1.9-4.6 |
| Servers also ping all stores while the ledger is silent (24 runs) | 0.8-3.6 | 1.7-3.9 |
| After a failure, race pings to four stores; the aggregator finds the new leader without a long poll (24 runs) | 0.8-3.1 | 1.7-3.1 |

I expected one timeout per failure. But they add up: the member's gateway, its store, that store's peer, and the aggregator's read and upload each
found the same dead zone in turn. Shorter timeouts would fail on a slow disk; a ping is answered from memory, so it tells slow from dead.
One run of the last 24 took 3.1 s. The slow runs that I traced had lost the member's gateway too, which takes 1.25 to 2.1 s to replace.

## A store that is cut off from the ledger's leader

It cannot check a new session, and a new leader cannot confirm its receipts. I first designed extra copies to make up for such receipts. It is simpler for the
store to refuse new blobs once its poll of the ledger is 1 s overdue: the member then loses one round trip. Until then, up to 2 s after the cut, an
update through that store waits 0.5 s, or 1 s for a new session.

## Small updates

This separate path has since been removed; see [update-path.md](update-path.md).

`SubmitUpdate` carries the update and the request, and the store asks the ledger: one round trip instead of two. Stores replicate small blobs in batches, in step with
their group commit, and serve reads from memory for two seconds. Spreading small blobs over all stores would have doubled the fsyncs, as each store would commit
its own batch and a peer's, so they go to every third store.

At 250 updates/s on a quiet machine, three runs each, the stores together cost 699 to 863 µs per update, from 1,107 to 1,294. The gateways add 370 to 428.
The median submission takes 28 to 31 ms, from 25 to 26; across a real network it saves a round trip. In one run of the main job on a shared machine, the stores took 0.32 CPU-s per
million records, from 0.7; fewer model versions contribute to that. I did not measure these changes one by one.

## Publication after the loss of a zone

The scenario's 3 s bound for publication failed on 12 of 16 seeds, and had passed on seed 0 by chance. A trace of the aggregator's calls showed four causes:

- After a refused publication it refreshed the topology, and waited 2 s for a dead process although two others had answered. The first answer now ends the wait.
- It counted the wait for the ledger's election as the cost of writing a version, and paused for three times as long. It now takes the shorter of the last two versions.
- Its publication looked for another leader after 1 s, not after 0.25 s as its other calls do.
- It found the dead stores only after the election, one by one. The publication now pings them while it waits.

With all four fixed, 47 of 48 runs are within 3 s. The other takes about 3.8 s: a model of many slices, where a live store had not yet found out that its replica target was dead.
