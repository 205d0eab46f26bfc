# K460: a replaced cluster accepted exclusions again

Found by a model testing exclusions. It is partly fixed.

**Symptom.** After a restore, a named operator's `member add --may-exclude` made the old cluster report exclusions that the restored run lacked.

**Cause.** That command sent the request of `exclusions allow`, which ends a suspension.

**Fix.** A new member's quota is sent with `is_initial`, as it is from the operator's directory. This costs nothing, and no other fix was tried.

**Open.** A stopped cluster learns of its suspension only at the end of `bodega up`, so it accepts exclusions while it starts. A cluster in which nobody was permitted is not suspended.

**Test.** `test_adding_an_excluder_does_not_resume_exclusions`.
