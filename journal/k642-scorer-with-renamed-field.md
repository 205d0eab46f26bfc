# K642: `evaluate --scorer` refuses lists of JSON strings in a renamed field

**Found by** a model testing [K584](k584-queries-of-untrainable-forms.md)'s fix, which caused it. The error advised an option that `evaluate` lacks.

**Cause.** A scorer implied the queries' confirmation, which holds only under the recipe's field names. An evaluation tags nothing, so it needs no such check.

**Fix.** With a scorer, the command sets `allows_serialized_messages` directly.

**Test.** `test_a_scorer_gets_serialized_messages`, with the recipe's field and with a renamed one.
