# The order of registrations, and a gateway's word

Two statements in the security page were false.

## "The registries of two runs cannot link their tags"

The tags are independent, but a member registered them in its source's order. A tag's rank in two members' streams identified it in both runs, and the
rank in a public corpus named its record, without the key.

| Option | Why not, or why |
|---|---|
| Tag everything, then sort | It hides all, but a member of 50 million records would not train until its last record is tagged. `bodega overlap`, which trains nothing, sorts a million at a time. |
| Read the source in random order | Compressed files cannot be read so, and the tag cache works on consecutive records. |
| Sort each request by tag | It leaves the request's index, also when the tags come from the cache. |
| **That, and fill each request from random blocks of all waiting tags** | Chosen. The queues could shuffle blocks already. |

The answer is put back into source order, because the trainer's reads need neighbouring records in each block ([client-shuffle.md](client-shuffle.md)). Building a request takes
21 ns per tag instead of 16, which is 0.005 CPU-s per million.

[security.md](../docs/security.md#the-order-of-records) has what remains. Before the change, the same benchmark gave, in one run each with 6 shards:

| Records per member | Linked, of 200 | Candidates for a tag, median: first run; second | Best 1% |
|---|---|---|---|
| 20,000 | 183 | 120; 165 | 3; 4 |
| 1 million | 198 | 1,494; 1,269 | 20; 20 |

The two changes were not measured apart, but the two runs separate them roughly. In a first run few tags wait, so mostly the sort acts: 66,000 candidates of a million.
From the cache nearly all wait, and the result is that of guessing: 500,000.

## "A compromised gateway cannot create members"

The ledger opened a session for any member number that a gateway named, and certified the holder of an expired token, because only the gateway's TLS handshake saw a certificate.

| Option | Why not, or why |
|---|---|
| A replicated list of members | `member add` would need a running cluster, and existing runs a migration. |
| Member numbers that carry a MAC | Existing credentials have none. |
| The gateway forwards the certificate | Python 3.11 does not give it the chain, which an enrolled member's certificate needs. |
| **The member sends its chain in `OpenSession` and `EnrollMember`** | Chosen. |

The ledger checks subject, signatures, expiry and revocation. An intermediate must be constrained to that very subject, since a gateway's own certificate is signed by the
authority too. A directly issued certificate takes 0.13 ms, once per member and term.

A certificate is public, so a gateway can still speak for any admitted member. Shards also take its word for registrations and lookups, which need no session.
