# K168: members that an old `members.toml` lacks

A model listing the promises suspected both faults, and tests reproduced them.

| Fault | Cause | Fix |
|---|---|---|
| Such a member could be revoked only while it had a session. | Revocation went by name, which only the file and sessions have. | `status`, `member list` and `member revoke` add the ledger's members to the file as `member NUMBER`, and that name can be revoked. `member revoke --credentials FILE` revokes one that has never connected. |
| `overlap` reported a shared record as unique. | The registrants index keeps a member's number modulo 65,534, and `member add` avoided only the remainders in the file. The test forces a collision. | The added entries reserve their remainders. |

**Tests.** `tests/cluster/test_restored_members.py`. **Cost.** One option.

**Limit.** `member add` works without the cluster, so until a member opens a session, only `members.toml` and its own credentials know of it. Without either, it cannot be named, and each new member
shares its remainder with a probability of 1 in 65,534. Claims do not depend on the remainder, so no record is trained twice.
