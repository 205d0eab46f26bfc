# K601: a new key node served a member that a named operator had revoked

Found by a model testing the operator's commands.

**Symptom.** After `node replace`, the member tagged records while the new key node could not reach the ledger.

**Cause.** The node's files came from `members.toml`, which lacked the ledger's revocations.

**Fix.** That of [K578](k578-new-node-lacks-named-operators-changes.md), which has the same cause.

**Cost.** None.

**Tests.** Those of K578.
