# K493: a leading U+FEFF gave a text another tag in a table's first column

**Found by** a model testing record files. 50 of 200 done records were trained again from a CSV file.

**Cause.** Identity version 3 removes byte-order marks from the start of a row, but kept U+FEFF at the start of every other value.

**Fix.** No reader can tell the two apart, so identity version 4 ignores a selected string's leading U+FEFF in every format. The trained text is unchanged. In a run of version 3, such a row is invalid until the format is declared, which gives its earlier tag.

**Tests.** `tests/sources/test_run_identity.py`.

**Cost.** One search of each block's identities for U+FEFF. New runs refuse the clients of 0.5.0, and other clients must apply the rule, as the Node.js example does.
