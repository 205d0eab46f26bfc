# Rolling upgrades

## Problem

Up to 0.4.0, a release with a new protocol stopped every server and member at once. A run of 30 days with 4,000 independent members cannot do that.
Release 0.4.0 knows nothing of cluster versions, so every mechanism had to be built from what it already does: it ignores unknown fields, exits on an
unknown format version, and stops on `invalid_input`.

## The cluster version

It is the ledger's `rule_version`, which already selected the rules under which an entry is applied. A second number could only have disagreed with it.

| Question | Rejected | Chosen |
|---|---|---|
| Which format does an entry get? | The caller passes the version. A forgotten check would be silent, because 0.4.0 ignores trailing array items and would diverge. | The encoder takes the earliest format that represents the command, and one gate before the log refuses a format above the cluster version. Nested structs are not covered, so a test pins their bytes. |
| What does a checkpoint of version 4 hold? | The new fields with their defaults. 0.4.0 would open it, but the audit compares digests across releases. | Exactly the fields of 0.4.0. |
| What enters the control state's digest? | All fields. A process of 0.4.0 would never match it, and would poll without a pause. | The new fields only from version 5. |

At first, a new run waited for its version entry before it proposed its timeline. That round trip moved one simulator test across a rounding boundary. It was
unnecessary, since the topology entry after both is awaited.

## Keeping 0.4.0 out after finalization

A poll of the releases followed by the log entry leaves a gap in which a process can go back. A stateless one would never notice, because it ignores the new field.
So there are three measures, each for a case that the others miss:

1. Before the entry, each process raises the format version of its control file. Every role of 0.4.0 reads that file before it serves. The cost: an interrupted finalization
   already ends the option of going back.
2. `cluster.toml`, and so each node that is added or replaced later, gets format version 2.
3. A machine that returns from an image has neither. Servers offer a second ALPN protocol, and at version 5 refuse a server that selects only the old one. That costs no round trip,
   and 0.4.0 ignores the offer. Nothing makes such a process exit; it is cut off, and `status` names it.

The third measure at first covered key services too. Such a process serves members directly, so it went on tagging, and no longer heard of revocations (K269). Its role may only read the control state, so it is
now exempt. The ledger also accepts the digest that 0.4.0 computes, or that process would poll and sync without a pause. `tests/upgrade/test_old_key_node.py` runs the real release.
0.4.0 revokes only by member number, so it still misses a certificate that neither the ledger nor the revoking directory has ever seen, as it did before the upgrade.

## Required features

- A new error code would reach a 0.4.0 client as the generic error, and the protocol's description does not tell other clients what to do with one. `invalid_input` is final for all of them.
- The client states its features in each acceptance. Storing them with the session would have changed a struct of version 4, and sessions from before the finalization would have had none.
- A refusal must not hide an earlier acceptance. The leader counts a feature from its proposal, and looks up the verdict after a leadership barrier.
- Releases are only in the leader's memory, and renewals repeat them. So they need no log entry, and are visible before finalization.

The first mixed test found that a leader of 0.4.0 answers `EnableFeature` with "malformed request". The command now reads the cluster version first.

## Draining

A drained process reports the defect `no_route`, on which peers of both releases already move leaders and uploads. A new enum value would not decode in 0.4.0.

Processes of 0.4.0 lack the request. Reordering the topology's preferred leaders would work with them, but leaves replicated state to undo. It was not built, because SIGTERM alone
stalled claims for only 0.06 to 0.18 s in nine stops under light load.

The first version also drained the gateway, and waited up to 10 s for its members to leave. The guess was that this is gentler than closing their connections. Under light load it
was: 0.03 to 0.13 s, against 0.07 to 0.20 s. Under heavy load the guess was wrong. The longest claim or submission with 1,000 sessions, one figure per server, with everything on four shared cores:

| Load | Drain | SIGTERM alone | Drain, then SIGTERM | Returns |
|---|---|---|---|---|
| 705,000 records/s, half of the peak | With the gateway | 0.41, 0.78, 0.43 | 2.61, 2.11, 5.59 | 0.74 to 13.70 |
| 605,000, half of the peak | Without | 0.61, 0.45, 0.48 | 0.98, 0.58, 2.17 | 0.42 to 1.19 |
| 352,000, a quarter | Without | 0.23, 0.40, 0.38 | 0.37, 0.60, 0.28 | 0.26 to 0.71 |

Each row is one run. The first had a higher absolute load, and probably saturated towards its end, so compare within a row. The likely cause, read from the code and not traced: after a closed
connection a member puts its transfers on its standby connection, but after a defect it opens a new one, and hundreds of handshakes queue. Gateways are now left out.

The drain is still no faster than SIGTERM, and misses the goal of 1 s at half of the peak. Its value is the safety check, and a handover that is confirmed instead of limited to 1 s.
Not tried: leaving out the stores too, and warming each successor before its handover.
