# K185: `node add` blocked while a server was dead

A model following the runbook "add a node and remove the dead one" on one host found it.

**Cause.** The command waited until no group was moving. A move ends only when every planned voter has the new topology, since one with the old topology could undo it.

**Fix.** That rule stays. The command no longer waits for a group that has committed all of its responding voters, the new ones included, and has a silent one.

**Test.** `test_node_add_returns_while_a_server_is_dead`. **Cost.** `status` shows such a group as moving until the server returns, is healed or is removed.
