# K72: claims revealed the source's order

A model listing the promises found that the operator's guide called two runs' tags unlinkable, while `shuffle=False` and the Node.js example claimed in source order.
A tag's rank in two members' claims identifies it in both runs ([registration-order.md](registration-order.md)).

**First fix.** The Node.js example sorts all of its records by tag, so its claims say nothing about the source. The Python client sorts every claim by tag, also
the one that recovers a task. With `shuffle=False` it put the won records back into source order for the trainer.

**Tests.** `tests/client/test_claim_order.py` and `test_node_client_claims_in_the_order_of_its_tags`.

**Cost.** The Node.js example trains in tag order.

## The sequence of claims

The registry still learned which claim a tag was in. That is enough: in a NumPy model of the benchmark's attack, with 6 shards and sorted claims of 1,000, it linked
198 of 200 common tags for a million records per member, and 16 for 20,000.

In 0.4.0 the setting promised that update k has earlier records of its shard than update k + 1. An accepted update marks its tags done, so the registry knows each tag's update, and
therefore its index in the source to within one update, however the claims are arranged. Only a single update for the whole source, or training out of order, hides that. The first
exceeds the limits of an update, and the second is the default. So the leak can go only with that promise.

| Option | Why not, or why |
|---|---|
| Rename the setting so that it names the leak | The leak stays. |
| Refuse `shuffle=False` | Every program that sets it stops, also one that only wants ascending reads. |
| Claim at random, and sort each claim | Built first, and wrong. A fast trainer's claim holds many updates, and is a sample of the whole source, so the k-th of n updates had the k-th n-th of the source. |
| **Claim at random, and sort what one task can take** | Chosen. Which records a claim or a complete task has no longer depends on the setting. |

The old promise was weak: with six shards the source was passed six times, and unique records came first. A curriculum needs one source per stage.

**The default leaked too,** for a small source or small tasks. The queue shuffled blocks of 128, but claimed a block's records in order, and the last, partial block last. So 200 records on one shard were claimed
in the source's order with either setting. Now a claim of under 512 records is a random sample of the next 512 or more. In a microbenchmark a pop of 100 takes 78 µs instead of 14, and one of 1,000 takes 127 µs instead of 131.

**What remains.** A task that ends early returns its later records, which orders those two groups. The leaks of the default, such as the time of a registration, are in docs/security.md.
