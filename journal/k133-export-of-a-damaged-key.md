# K133: `key export` wrote a damaged key

A model testing the operator's tools changed one character of the first key node's key. The command wrote it as the backup, although the second node had the right one.

**Cause.** The first key that was found was used unchecked, also by `node add` and `node replace`.

**Fix.** They take the first key that matches the run manifest. The export fails if none does.

A model testing the first version of this fix found that a key that is not base64 still failed the commands. An unreadable file is now passed over with a warning.

**Test.** `test_key_export_passes_over_a_damaged_key`. **Cost.** One evaluation of the test record.
