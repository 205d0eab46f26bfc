# K642: `evaluate --scorer` refuses lists of JSON strings in a renamed field

**Found by** a model testing [K584](k584-queries-of-untrainable-forms.md)'s fix, which caused it. The error advises an option that `evaluate` lacks.

**Cause.** A scorer implies the queries' confirmation, which holds only under the recipe's field names. An evaluation tags nothing, so it needs no such check.

**Fix.** None has been tried. The command could allow serialized messages directly.

**Test.** The expected failure `test_a_scorer_gets_serialized_messages_of_a_renamed_field`.
