# K72: claims revealed the source's order

A model listing the promises found that the operator's guide called two runs' tags unlinkable, while `shuffle=False` and the Node.js example claimed in source order.
A tag's rank in two members' claims identifies it in both runs ([registration-order.md](registration-order.md)).

**Fix.** The Node.js example sorts all of its records by tag, so its claims say nothing about the source. The Python client sorts every claim by tag, also
the one that recovers a task. With `shuffle=False` it puts the won records back into source order for the trainer.

**Tests.** `tests/client/test_claim_order.py` and `test_node_client_claims_in_the_order_of_its_tags`.

**Cost.** With `shuffle=False` a task's offsets are no longer consecutive, so the frame limit ends a task at about 260,000 records instead of 500,000 (computed).
The Node.js example trains in tag order.

## What no fix can remove from `shuffle=False`

The registry still learns which claim a tag was in. That is enough: in a NumPy model of the benchmark's attack, with 6 shards and sorted claims of 1,000, it linked
198 of 200 common tags for a million records per member, and 16 for 20,000.

The setting promises that update k has earlier records of its shard than update k + 1. An accepted update marks its tags done, so the registry knows each tag's update, and
therefore its index in the source to within one update, however the claims are arranged. Only a single update for the whole source, or training out of order, hides that. The first
exceeds the limits of an update, and the second is the default. So the leak can go only with the setting, which released programs may rely on.
