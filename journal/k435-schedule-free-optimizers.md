# K435: with `schedule_free_radam`, each task's first four steps trained nothing

Found by a model testing the training connectors.

**Symptom.** Of 1,024 done records, 768 had changed the model. With an evaluation, any schedule-free optimizer was refused only after the task.

**Cause.** That optimizer starts with an effective rate of 0, and each task has a new one. Its `eval()` overwrites all parameters.

**Fix.** `train_task` refuses both before the first step. An optimizer object that a member creates is not checked.

**Test.** `test_schedule_free_options_that_cannot_train_a_task_are_refused`.
