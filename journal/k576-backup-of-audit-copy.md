# K576: a scheduled backup read an audit's copy

**Found by** a model testing the operator's tools. The restore point's mark was on a timeline that was deleted with the copy, so `restore` called the intact ledger rolled back.

**Cause.** K515's check refused only changes, and a cut is a read.

**Fix and test.** Those of [K575](k575-audit-copy-accepts-node-removal.md).
