# K444: an undeclared constant buffer arrived with noise

Found by a model testing model transfers.

**Symptom.** A table of 2,304 values had 2,048 changed ones after the download, and the update was accepted.

**Cause.** The refusal used the rule of BF16 downloads. Downloads as differences also approximate smaller tensors.

**Fix.** `check_declared_buffers` uses both rules. `load_weights` calls it too, before it overwrites the member's buffer.

**Test.** `test_undeclared_buffer_that_arrives_with_noise_is_refused`.
