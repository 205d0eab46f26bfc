# K752: servers without the ledger answer a revoked member's lookups

**Found by** a model testing recorded histories under disk errors. A member got three answers to lookups, up to 14 s after its revocation had returned. That run's data was not kept. The simulator shows two causes:

- Two of five servers, with a shard's majority, were cut off from the ledger before the revocation. They answered lookups and a registration 300 s after it. A claim got no answer.
- The servers could not write their control files, and restarted while the ledger could not start. They had refused the member, and then answered it again. With the files written, they refused it.

In both cases the member was refused once the servers reached the ledger.

**Cause.** The command returns when the ledger has committed the revocation. Every other process learns of it by a poll, and a shard's lookup does not involve the ledger.

**Open.** A process that reaches no ledger cannot tell whether a member was revoked. Refusing members after some time without a control state would bound the delay, but stop lookups in every outage of the ledger.
`member revoke` could instead wait for each process's `revoked_member_count`, and name those that lack the revocation, as `status` does.

**Tests.** `tests/simulation/test_revocation_without_ledger.py`, two strict xfails.
