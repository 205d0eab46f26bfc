# K419: the second upgraded registry waited after a restart

**Found by** a model testing an upgrade from 0.4.0. With the first upgraded server down, the second one and the old one did not serve until `bodega status` ran.

**Cause.** The second registry accepted its run parameters on the first one's word, and saved nothing.

**Fix.** It saves the same confirmation as after `status`, if the peer that admits it has verified its own parameters.

**Test.** `test_a_registry_that_an_upgraded_peer_has_admitted_restarts_without_that_peer` in `tests/simulation/test_config_edits.py`.
