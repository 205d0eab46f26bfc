# The cost of a registered tag

The goal was 6 million tags/s on nine cores while 4,000 members join and train: 1.5 µs per tag for everything. With 150,000 records and 67 shards a
request has 2,240 tags, so fixed costs matter. A corpus of millions sends 16,384 at a time and is cheaper.

Unless stated otherwise, figures are single runs of a third of that join (1,333 members, 22 shards, three server cores) on a busy host. Two
runs a few commits apart gave 2.75 and 1.70 µs, so I trusted shares of a profile more than totals.

## The floor

With the unit costs that `benchmarks/claim_roofline.py` measured on this host, and 85% of the tags written to the log:

| Per tag | Count | Unit | ns |
|---|---|---|---|
| Bytes encrypted or decrypted | 100 | 0.21 | 21 |
| Bytes copied (estimated) | 400 | 0.135 | 54 |
| Cache misses: claim table, memtable, filters, bucket, flushes (estimated) | 8 | 15 | 120 |
| Messages, eight per request | 0.0036 | 10,400 | 37 |
| Syncs, three per 16,384 tags | 0.0002 | 53,000 | 10 |
| Sum | | | **240** |

## What the profile showed

| Share of a registry's samples | Cause | Change | Afterwards |
|---|---|---|---|
| 25% | The leader kept recent registrants in the claim table's layout: a slot, a tag and a value in three arrays. Each tag was looked up twice, and also copied into a second table until its commit. | `RegistrantTable`: 48 bits of hash and the member in one word. The leader inserts when it proposes, while the slot is cached from the lookup, so the second table is gone. | 10%, two thirds of it page faults of a growing table. Alone, with four memtables of 2 million tags: 148-210 ns and 59 B per tag before, 78-103 ns and 31 B after (six warm runs each). |
| About 35% | A round of replication per request: log write, thread wake-ups and messages | Requests with slack wait up to 0.25 s for 16,384 tags. The wait shrinks to 0 with the number of joining members. | Not measured alone. The rounds for registrations fall to a seventh at most; their bytes remain. |
| 8.5% of all server CPU | `_int_malloc`, searching a fragmented heap | First guess: memtable chunks, which are now cut from 4 MiB blocks. | 8.1% at full size, so the guess was wrong or incomplete. |
| | | Second guess: 8 MiB of small cached log entries per replica. Entries that every replica has are now dropped beyond 0.5 MiB. | 3.9% |

Together the registries went from 1.27 to 0.76-0.99 µs per tag, training included. The gateways take 0.42-0.57, of which a third is TLS handshakes.

## What is left

The total is five to six times the floor. The largest remaining parts are the kernel's zeroing of fresh pages (8%: 201 memtables and logs fill for the first time), the
interpreter, and the gateway's four or five system calls per request, two of which are the credit's.

- **Logging 8-byte fingerprints instead of tags** would halve the log's bytes. By the profile that is a tenth of a registry, and it needs a new stored command. Not built.
- **One request for several shards** would spread the gateway's fixed cost, but makes it split and join frames, and helps only corpora below a million records. Not built.
