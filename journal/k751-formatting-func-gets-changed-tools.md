# K751: `formatting_func` gets None for `tools=""`

**Found by** a model reading the TRL connector. A function that formats `f"Tools: {row['tools']}."` made the trainer train "Tools: None.". TRL alone raises `JSONDecodeError` for that row.

**Cause.** `_restore_values` replaces the empty string, which TRL would parse as JSON, before TRL calls `formatting_func`.

**Fix.** `formatting_func` gets the original values of the changed columns, found by the row's index column.

**Test.** `test_formatting_func_gets_empty_tools_unchanged`.
