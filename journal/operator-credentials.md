# Named operators, renewal and the replacement of keys

Every operator command needed the directory, which holds the authority's key. A second operator needed a copy that could never be revoked, and nothing recorded who had changed
what. Certificates expired after two years unless the operator mailed 4,000 new files. A member whose key leaked was revoked and added again, with a new number and empty totals.

All three need someone other than the directory to sign. The options were compared by argument; the last two were built.

| Who signs | Why not |
|---|---|
| The ledger, with the authority's key or an unconstrained intermediate | The disk of one node would be enough to create members and servers. |
| The holder, with its own intermediate | A revoked operator could still create members, and a certificate that its holder can extend does not expire. |
| The holder, and servers accept only keys that the ledger lists | Every process would follow 4,000 fingerprints. The authority's path length of 1 also leaves no room for a token's issuer below an operator's. |
| The ledger, with a key derived from the receipt key, as [for tokens](enrolment.md) | A restore has a new receipt key, so nothing would renew afterwards. |
| The ledger, with an issuer whose key the holder stores encrypted | Built first, and removed. The ledger decrypted an issuer at each renewal, so within a year one compromised node could act as every member. An operator's issuer covered all members. Either gave it the key service's quotas with which to test guesses against its tags. |
| **The holder of a bound key signs the next key, and the ledger only the validity period** | Chosen. [security.md](../docs/security.md#access) has its limits. |

The first design asked who may *use* a signing key, and trusted the ledger's code to enforce that. A compromised node runs other code, so the question is what a signature is *worth*.

## Delegated certificates

Registry nodes share one issuer, whose key derives from the authority's, so it survives restores and is in no backup. Its certificates count only with a proof in an extension: the first certificate, and a chain of signed keys.
X.509 cannot express that chain, because the authority's path length is 1 and members' certificates cannot sign. The proof needs nothing in the credentials, so the files of 0.4.0 renew themselves too, which they could not before.

- Python 3.11 does not show a server the verified chain, so the leaf itself must show that it needs a proof. A name constraint forces its subject to start with `OU=delegated`. Release 0.4.0 reads that as an unknown role:
  its real `RpcServer` closed such a connection. So a key service that was never upgraded is safe too.
- OpenSSL compares names without case, so `OU=DELEGATED` passes the constraint. A server therefore demands a proof for whatever is not exactly a role.
- A proof's first certificate may have expired, and its signers may be revoked. Otherwise the revocation of an operator would lock out its members. The revoked operator lacks the ledger's signature.
  To stop it even with a compromised node, the revocation would have to list every key that it had bound, signed by another operator, and that node could still withhold the revocation.
- A member's own binding has no subject, because 16 repetitions of the longest name would not fit a request. The ledger chooses the key version, within the signer's epoch.
- Verifying a proof of one or two bindings took 0.5 ms of CPU, on a shared machine. The result is cached by certificate, so a reconnection costs 1 µs.

Clients of 0.4.0 and of other authors verify a server by X.509 alone, so a delegated server certificate would let a registry node pose as a key service or a gateway. A server that held its own issuer would never expire after its removal.
So the authority signs one certificate per remaining year in advance, and the server stores them encrypted for the ledger.

## Key versions

A certificate's subject has a key version, and a hash of holder and version is one more revocation id. The existing set of ids already reaches every process, backup and next run, and is never rolled back, so no new
distribution was needed. Revoking fingerprints was the first idea. It misses the keys of `member renew`, which the ledger never sees.

A thief can replace the key first, and could race an operator who revokes "the current version". So versions come in epochs of 16: a member moves only within its epoch, and `member reissue` revokes the epoch.
That also bounds the ids and log entries that a member can cause.

The first version recorded who had which version only in the ledger's state. A thief could then obtain version 1 without using it, and keep it when the member got version 1 again in the next run. Each certified version now
also adds a reservation id, and a replacement skips and revokes the reserved versions.

A replacement has two requests. With one, a client that crashed before it saved the certificate could not connect to ask again. `bodega refresh` repeats the second, which repairs a restored ledger that lacks it.

`operator revoke` first covered only the versions up to the listed one. Revocation ids reach the next run by more paths than records do, so after a rotation the listed version could be revoked already, and the command
did nothing. It now also covers the first version that is not revoked, as `member revoke` does with generations and `member reissue` with epochs. With complete ids, no other version can be valid.
Always revoking 16 versions would not help where ids are lost: the lost rotation would have skipped 16 too.

The records were missing because a named operator's changes bypass `members.toml`, and `--previous-run` read only revocation ids from a stopped cluster. It now reads the checkpoint and log of each local ledger replica.

## Keys that a restore has lost (K274)

Versions and generations were counters. A ledger that had lost "revoke, add again" revoked version 0, and the holder of version 1 kept its access. The same held for `member revoke` and `member reissue`.

| Option | Result |
|---|---|
| Admit only the version that the ledger knows | A new key races the news of its revocation to each gateway, and members that were added after the backup stop working. |
| Revoke 16 more versions | `restore --revoke` and `--unlisted` did that. A lost revocation of the same kind has skipped as many. |
| Each restored or next run has its own range of versions, from its creation time | Built first. It costs a first run nothing, but a restored copy of the disks and a forced recovery keep the run, and lose the same entries. |
| **The epoch is a hybrid logical timestamp** | Chosen. |

A revocation or reissue revokes every epoch of the name up to the greater of its current epoch and the time in tenths of a second. The next key takes the epoch after that. So the epoch of a key is the time of the revocation
that preceded it, and any later revocation covers it without knowing of it. The set of ids still only grows: the epochs below a bound are one aligned range per 1 bit of the bound, about 16 ids, which one log entry adds.
A key of epoch 0 needs one more lookup per scope (name and number, see below), and any other 40.

A known key is revoked whatever the clock shows. A lost one is covered unless the clock is behind the time of an earlier revocation. We first read the operator's clock, and guessed that an outage and a restore outlast any skew.
That was wrong: a clock that was 30 minutes behind missed the lost keys, and one command with a clock one day ahead made the name's epochs counters for a day. Commands now ask the ledger for the time (K333).
The caller still computes the ids, so a repeated request revokes no later key. Without a ledger only the local clock exists, and refusing a revocation would be worse, so K274 stays open for that case.
A deferred `member revoke` is extended to the ledger's time when it is delivered, unless the directory has added the name again meanwhile (`test_deferred_revocation_covers_a_lost_key_by_the_time_of_the_ledger`).

A later search for a rule without a clock found none within the present ids. These were compared by argument, and none was built. The lost revocation and the later one start from the same state, and the later one must cover the key that the lost one left valid.
With equal inputs they revoke the same ids, so they need a clock, a record that survives the restore, or randomness.

| Input | Why not |
|---|---|
| An offline revocation skips to the next high range of epochs | If that revocation is lost, its successor key is ahead of every clock. A later revocation with correct clocks then misses it, which is worse than today. |
| The number of restores, from the backup, as the epoch's high bits | Five bits are free. A copied or read-only backup has fewer records, with the same regression. A restored disk keeps its number. |
| Each revocation leaves only a random part of the remaining epochs valid | It needs no order. But a miss rate of 2⁻ᵏ spends k of the 40 bits, and ids are never removed, so a name could be revoked only a few times. |
| Each revocation adds a random id, and a key is valid only if its certificate lists all of its name's | This needs no clock, and has no such limit. Every server must evaluate it, so it needs a new certificate format and cluster version; 0.5.0 would admit the lost key. It is the candidate for the next cluster version. |

One change was built and taken back: `restore --revoke` left its revocation pending, so that its delivery extended it to the ledger's time. K274's expected failure then passed.
But on several machines nothing delivers it when the restored run starts. With correct clocks, a named operator added the name again, and the directory's next `up` revoked that new member; without the change it stayed valid.
At delivery, the key that the restore lost and the key issued since both have an epoch between the restore's time and the ledger's. Only the restored ledger's first leader could extend the revocation before any key is issued,
and that needs a new log entry. It would still depend on that leader's clock.

Ranges of a name also refused new members with that name (K335):

- An offline `member add` lacked a named operator's reissue. It now reads the stopped ledger's replicas, as `member revoke` does. Replicas on other hosts cannot be read (K334), so there a listed name is refused if a named operator can revoke.
  A key of the present epoch would work, but a fast clock would let it outlast a later revocation. An unlisted name is not refused, since adding members during an outage is correct use.
  No rule can tell the cases apart: the directory has the same files whether or not the name was revoked elsewhere. Nor can the ledger admit the key, which equals one that was issued before that revocation, and must be refused.
- After a restore, the `refresh` of a lost member revoked a newer one. It now revokes ranges of its own number, and the earlier generations of its name.

Ranges of the number for a reissue too would have fixed both, but a reissue would then miss a lost re-addition, which has another number.

The third case was a stopped run without its ledger's data. `--previous-run` took its `members.toml` for complete because the node directories existed. It now needs a majority of intact replicas, or the operator's
confirmation, and `member revoke --unlisted` revokes a name that nobody lists.

## The change log

Logging in each handler would be forgotten by the next handler, and a separate Raft entry could commit without its change. The leader instead wraps every command that is proposed during an operator's request.
The log is part of the live state, so backups have it at no cost in code; that is why it is bounded. Scheduled backups are left out, since one per minute would displace everything else in 11 days.

## Renewal

The key stays the same, so a renewed certificate is public and processes need not agree on one. Each saves its own file, and none rewrites `node.toml` beside the operator's commands.
The lease subprocess reads the certificate from its shared file. Restarting it would leave a gap in which a step that holds the GIL loses the lease.

The first version slept for ten minutes between checks, whatever happened. A test with certificates of 12 s, installed by `node renew`, then expired every server. A reload now wakes the loop.
That test failed whenever the host stalled for 5 s. The tests now issue certificates with one day left, which are due at once, and compare the certificates that later handshakes present.
