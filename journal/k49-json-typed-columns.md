# K49: JSON-typed columns were tagged unparsed

Found by a model testing the sources. 200 done conversations were trained again from the Parquet file that `datasets` wrote for
them, with each message as an escaped string.

**Cause.** pyarrow returns the storage strings of the `arrow.json` extension type.

**Fix.** `json_columns.py` parses them at any depth with the decoder of JSON Lines. That changes tags, so a new run has identity
version 2, which is part of the record index's fingerprint. An earlier run refuses a file as soon as a row's parsed and unparsed
identities differ. The version is a suffix of the manifest's `unicode_version`: earlier releases ignore unknown fields, but refuse
that value. Cached keys are addressed by the tagged bytes, so they stay valid.

**Tests** (in `tests/sources` unless a path is given). `test_json_columns.py`.

**Cost.** Clients and key services up to 0.3.0 cannot join a new run. Every source is parsed once more, without OPRF work. pyarrow
21 is required, the first to read the type from any Parquet writer.

**Regression.** A model reviewing the fix found that a 128-bit integer, a lone surrogate or malformed JSON in a column outside
`text_field` made its record invalid. Such a value now stays a string
(`test_unconvertible_json_invalidates_a_record_only_in_a_selected_column`).
