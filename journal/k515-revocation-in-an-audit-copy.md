# K515: an audit's copy accepted a revocation

Found by a model testing audits.

**Symptom.** While `audit` checked a stopped cluster, a named operator's revocation succeeded, and was deleted with the audit's copy.

**Cause.** Only commands that use the cluster directory saw the audit's lock.

**Fix.** The ledger of an audit's copy proposes no operator's change, except the directory's topology changes, which the audit needs. The check is where every such change is logged, so it covers new requests too. [K575](k575-audit-copy-accepts-node-removal.md) has replaced it.

**Cost.** The refused command retries until its timeout.

**Test.** `test_audit_copy_refuses_a_named_operators_revocation`.
