# K184: `audit` converted a backup of the previous release

A model testing the operator's tools found it. After an audit of a cold copy from 0.3.0, that release could no longer start the copy.

**Cause.** The audit of a stopped cluster runs ordinary registries, whose leaders append entries in the new format.

**Fix.** It refuses, before it writes anything, if the stores' format files show that only earlier releases have opened them. A later change of format needs its own evidence.

**Test.** `test_audit_and_up_refuse_a_cluster_of_an_earlier_release_until_its_migration`. **Cost.** The [explicit migration](migration-of-released-data.md) must precede the first `audit`.
