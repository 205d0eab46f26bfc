# K453: a second loop with one optimizer, and Flower's clipping mod, were refused

Found by models testing the training connectors and the weights of updates.

| Cause | Fix | Test |
|---|---|---|
| The first loop's step hook stayed on the optimizer. | An optimizer has one pair of hooks, which call its latest loop of the same attempt. An earlier loop that goes on abandons the attempt, because a step may have had batches of both. | `test_two_loops_of_a_task_may_share_an_optimizer` |
| The clipping mods require exactly one `ConfigRecord`. | `BodegaMod` removes its own before it calls the next mod. | `test_later_mod_gets_only_the_strategys_config_record` |
