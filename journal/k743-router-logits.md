# K743: `output_router_logits=True` disabled the packing check

**Found by** a model testing the connectors. Jamba was trained with packed items, after a warning that it could not be checked.

**Cause.** The check took the model's first output, which is then the scalar `aux_loss`.

**Fix.** It takes the first output that is not a scalar.

**Tests.** `tests/integrations/test_packing_check.py` refuses Jamba and accepts Mixtral with that setting.
