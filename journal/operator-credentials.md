# Named operators, renewal and the replacement of keys

Every operator command needed the directory, which holds the authority's key. A second operator needed a copy that could never be revoked, and nothing recorded who had changed
what. Certificates expired after two years unless the operator mailed 4,000 new files. A member whose key leaked was revoked and added again, with a new number and empty totals.

All three need someone other than the directory to sign. The options were compared by argument; only the last was built.

| Who signs | Why not |
|---|---|
| The ledger, with the authority's key or an unconstrained intermediate | The disk of one node would be enough to create members and servers. |
| The holder, with its own intermediate | A revoked operator could still create members, and a certificate that its holder can extend does not expire. |
| The holder, and servers accept only keys that the ledger lists | Every process would follow 4,000 fingerprints. The authority's path length of 1 also leaves no room for a token's issuer below an operator's. |
| The ledger, with a key derived from the receipt key, as [for tokens](enrolment.md) | A restore has a new receipt key, so nothing would renew afterwards. |
| **The ledger, with an issuer whose key the holder stores encrypted** | Chosen. The sealing key derives from the authority's key, so it survives restores and is in no backup. |

The cost is in [security.md](../docs/security.md#access): the path length forces the members that an operator adds to share that operator's issuer, which covers all members.

## Key versions

A certificate's subject has a key version, and a hash of holder and version is one more revocation id. The existing set of ids already reaches every process, backup and next run, and is never rolled back, so no new
distribution was needed. Revoking fingerprints was the first idea. It misses the keys of `member renew`, which the ledger never sees.

A thief can replace the key first, and could race an operator who revokes "the current version". So versions come in epochs of 16: a member moves only within its epoch, and `member reissue` revokes the epoch.
That also bounds the ids and log entries that a member can cause.

The first version recorded who had which version only in the ledger's state. A thief could then obtain version 1 without using it, and keep it when the member got version 1 again in the next run. Each certified version now
also adds a reservation id, and a replacement skips and revokes the reserved versions.

A replacement has two requests. With one, a client that crashed before it saved the certificate could not connect to ask again. `bodega refresh` repeats the second, which repairs a restored ledger that lacks it.

## The change log

Logging in each handler would be forgotten by the next handler, and a separate Raft entry could commit without its change. The leader instead wraps every command that is proposed during an operator's request.
The log is part of the live state, so backups have it at no cost in code; that is why it is bounded. Scheduled backups are left out, since one per minute would displace everything else in 11 days.

## Renewal

The key stays the same, so a renewed certificate is public and processes need not agree on one. Each saves its own file, and none rewrites `node.toml` beside the operator's commands.
The lease subprocess reads the certificate from its shared file. Restarting it would leave a gap in which a step that holds the GIL loses the lease.

The first version slept for ten minutes between checks, whatever happened. A test with certificates of 12 s, installed by `node renew`, then expired every server. A reload now wakes the loop.
