# K681: a line of spaces in a table of one column is a record (not a bug)

**Found by** a model testing the readers. Under the normalization `lines`, such a record has the tag of the empty text, although the manual said that blank lines are not records.

**Why it stays.** The csv module and pandas write the value `"   "` as exactly that line, and the csv module reads it back; pandas skips it. The same value is a record in a wider table and in JSON Lines.
Skipping the line would drop a record that release 0.5.0 read. The manual now states the rule.

**Test.** `test_a_line_of_spaces_is_a_value_in_a_table_of_one_column` in `tests/sources/test_misread_structure.py`.
