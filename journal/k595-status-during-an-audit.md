# K595: `status` advised `node replace` during an audit

**Found by** the model that fixed [K575](k575-audit-copy-accepts-node-removal.md), which caused it.

**Cause.** The copy's processes refuse every other operator, and a poll took that refusal for silence. From another directory, `node replace` therefore no longer saw that the node was running.

**Fix.** A poll recognizes the refusal. `status` then names the audit as the only problem, and `node replace` and `node force-recovery` refuse to run.

**Test.** `test_status_and_node_commands_name_the_audit_from_elsewhere`.
