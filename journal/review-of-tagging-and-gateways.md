# Review of the tagging code and the gateways

**This is a language model's review, not a human cryptographer's audit.** The reviewer wrote none of the code, and read it at commit
6de2c19. Each finding in the tables has a test that failed before its fix.

## Tagging

All of `src/bodega/tagging` but the normalization, and the proofs, were read line by line. ristretto255's decoding, encoding and map were
compared with the steps of RFC 9496 as public implementations quote them. The steps of RFC 9497, 9380 and 7748 were checked from the
reviewer's knowledge of those texts, so the tests' vectors are the stronger evidence there.

**No arithmetic error was found.** These arguments were redone by hand, because no proof covers them:

- *The answer check.* With the public key K = kG pinned, write each answer as k times its element plus an error D. Unblinding passes D
  through, so a batch passes only if the sum of c·D over a share equals its check element's D. The elements are uniform and the 2³²
  coefficients distinct modulo the group order, so one wrong element passes with a probability of at most 2⁻³². Passing does not depend on
  the inputs, so it is no oracle for them. The known weakness of this blinding needs a server that chooses K.
- *Blinds* are 256 fresh bits from the operating system for each element, padding and check elements too, and for each retry after a wrong answer.
- *The halved key.* The windows b = k/4 + (2²⁵⁶ − 1)/2 stand for k/2. The batch encoder's root is zero only for the identity, since a
  decoded point is a double. So no valid request can stop a key service.
- *One deviation from RFC 9497:* Blind does not reject an input that hashes to the identity. Nobody can find one.

The faults were around the arithmetic:

| Finding | Consequence | Fix |
|---|---|---|
| A key service accepted requests that a gateway forwarded | A gateway, which sees tags, could invent members and test guessed texts without limit | A process that serves members directly refuses forwarded requests |
| `x25519` ignored the public key; only the manifest's test tag pinned the key | Enrolment takes the manifest and topology from a gateway. It could keep the pinned public key, name `x25519`, its own test tag and itself as the key service, and so know the member's key, also in a `ristretto255` run. | Each batch includes the blinded generator, whose result must be the public key: 2 more elements |
| The cache of object code checked its file's owner, but not its directory's | Who could write the directory could rename one of the user's other files into it | The directory must be private too |

docs/security.md claimed more than holds in three ways, and was corrected. A key service *can* cause a wrong `x25519` tag, by luck. The rules
for intervals are proved for sample intervals, not for all. And the proofs cover single operations: their composition, including the square
root and the sign of a window, is only tested.

## Gateways

| Finding | Consequence | Fix |
|---|---|---|
| A gateway that held 256 MiB admitted a request only as its connection's sole call | Every client has a long poll, so a storm of registrations would get everyone's claims refused | Only waiting calls count |
| Watched claim ids were limited per poll, and ids from the future never end | 32 polls of one member made the gateway's subscription exceed the frame limit, and it lost that process's groups | 262,144 per member. Refusing further polls was tried first, but would break P4 for a member with many processes; they now degrade to claiming every 8 s. |
| Replies were written to a member that did not read | 256 MiB per connection, on 1,024 connections | Past 64 MiB per member, a large reply to a stalled connection becomes an error |
| A small queued request counted only its own bytes | It retained the 2 MiB that arrived with it, and closed connections could leave a million calls queued | It is copied, and counts 2 KiB more |
| A poll's list of shards and an addressed timeout had no bounds | Half a million tuples per poll; a timeout of minus infinity made a channel's silence NaN | Bounds in the schema |
| An expiry was announced once | After a lost reply, the repeated poll waited 25 s | Reported claims are forgotten, so the shard is asked again |
| A poll during an election ignored that shard's unread freed tags | 25 s, plus up to 15 s of stages, against P4's 30 s | The watcher is queued anyway |
| Two failed stores moved a member to the next gateway, untested | When a zone was lost, it left a working gateway for a dead one. Uploads took up to 4.2 s; now at most 2.3 s in 30 simulated runs. | It moves once the other answers a ping. The first version also pinged after the router had closed, which a random seed caught. |
| An upgrade wrote gateway.toml before it stopped the store, and the gateway could start before that file existed | After an interruption at either point, `bodega up` failed | The file comes last, and `up` first writes missing ones |

No way was found for a member to pass for another, to stop a gateway with a malformed frame (300 damaged frames are now a test), or to leak
queue capacity. The privacy test did capture the gateways' traffic, but would have passed without it; it now requires a claim and a planted leak there.

Not fixed:

- Eight members together can still make a subscription too large for its frame. Revoking them ends it.
- A member can hold about 1.5 MiB of unread replies and a partial frame of 2 MiB on each of its 1,024 connections.
- A member that addresses claims to a registry process by name gets a second queue beside its shard's.
- A gateway can spend any member's token with a wrong key; the operator then issues a new member.

[independent-check.md](independent-check.md#review-of-the-fault-tests-changed-since-4c48f5f) has the review of changed tests.
