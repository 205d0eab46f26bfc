# K256: Release 0.3.0 wrote to the logs of a later release

**Found by** a model testing upgrades. It ran 0.3.0 for 20 s on upgraded data. Back on the new release, groups had two histories, or intact logs were moved aside.

**Cause.** Logs gained a run id and branch markers, but their `metadata` kept format version 1. So 0.3.0 opened them, elected leaders and appended entries without markers.
A store's `format` file had the same mistake: its records have a third norm, which 0.3.0 cannot decode.

**Fix.** Both files have version 2, and version 1 still opens. The write that stores the run id, which precedes all other writes, raises the version.

**Other formats.** The ledger's commands and database already had new versions. A shard's files are opened only after its log. The saved control state has one more field, which 0.3.0 ignores.

**Test.** `tests/node/test_downgrade.py`.

**Cost.** None. A store whose disk fails that write keeps version 1 until its next start.
