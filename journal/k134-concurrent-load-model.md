# K134: overlapping calls of `load_model` returned two versions

A model testing the client loaded a task's weights and their initial copy concurrently. In about 2 tasks of 100 they differed, and the delta subtracted 55 to 80 of other members' records from the model.

**Cause.** Each call found no model, fetched one, and stored it.

**Fix.** The first result is the task's model, and a later one is dropped.

**Test.** `test_concurrent_calls_of_load_model_return_one_version`. **Cost.** None.
