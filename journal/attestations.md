# Attestations

## Problem

A publisher must show a third party which records a model version contains. Signing `LookUpTags` would give false statements in four ways:
"done" includes updates that were accepted after the version; a shard saves acceptances late; the tags of a skipped update stay done; and a forced recovery can lose tags.

## Decision

The done index already maps a tag to its update number, and a version is a prefix of the updates. For each request, the shard asks the ledger for the version's last update number and the ledger's position,
waits until it has saved that position, and compares. The result is final, so batches from different leaders agree. Its MAC covers the member, the version, the tags, the states and two history marks.
The ledger checks the MACs and that its history has the marks, and signs the batches' digests. It sees no tag, and nothing is stored.

| Option | Why not |
|---|---|
| Each shard signs with its node's TLS key | Nobody would compare the shards' histories with the ledger's, and a verifier would need a certificate per node. |
| A gateway signs | It looks nothing up itself. |
| The member relays a signed description of the version to the shards | It could keep one per version, and later find by binary search when any tag was trained. An expiry in it would compare two wall clocks. |
| Any version on request | The same leak. An older version therefore needs the operator's permit. |
| Update numbers in the leader's claim table | The claim path would pay. Each request scans the unflushed tags in a thread instead, through a filter of its own tags. |
| A Merkle tree with salted leaves | It would disclose one tag without the others, but costs the servers two hash calls per tag. Attesting a subset has that effect. Not built or measured. |

## Pitfalls

- A restore counts all lost tags on shard 0, so every statement needs a receipt from that shard, even without a tag there.
- A lost tag can be trained again, so after a loss even a later update number does not prove absence.
- The authority also certifies members and token issuers, so the verifier requires the ledger's subject.
- An export with metadata has another header than the stored version. The verifier encodes the tensors again before it hashes them.
- The OPRF has no transferable proof, so an offline verifier cannot link a text to a tag. `bodega lookup --attestation` tags the text with the verifier's own credentials.

[docs/attestations.md](../docs/attestations.md#cost) has the timings. Tagging takes about two thirds of a first run, so nothing else was optimized.
