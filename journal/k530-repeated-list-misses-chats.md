# K530: a repeated exclusion list missed its chats in the next run

**Found by** a model testing training. A list with only `messages` excluded 4 of 12 chats in a run of 0.5.0. Repeated in the next run, it reported 4 excluded records, and all 12 chats were trained.

**Cause.** `init --previous-run` always took the latest identity version. Version 4 tags a chat's `tools` and `chat_template_kwargs` ([K442](k442-template-arguments.md)), which the training member's rows had.

**Fix.** A next run with a recipe has version 3 if its predecessor is below 4 and it inherits a permission to exclude. A restore copies the tag manifest, so it never changed the version. In a run of version 4 with a recipe, every command that prints its fields also names those two.

**What remains.** In a run of version 4, a list must have the template variables of the rows that it is to exclude, also if the previous run had no recipe. The servers see only tags, so they cannot detect a list that lacks them.

**Cost.** Such a next run keeps the limits of version 3: chats that differ only in those fields are one record.

**Tests.** `tests/cluster/test_next_run_identity.py`.
