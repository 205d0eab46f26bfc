# K207: Dead standby connections could lock a member out

A model testing the network suspected it from the code, and a test in virtual time reproduced it.

**Cause.** A server never closes an idle connection that was pinged, and relies on TCP keepalive. A proxy answers those probes, so the connections of dead clients could add up to the member's limit of 1,024, after which all new ones were refused.

**Fix.** At the limit, a new connection replaces one of that member that has been idle for at least 2 minutes.

**Test.** `test_idle_standbys_do_not_lock_their_member_out`. **Cost.** A scan of the process's connections for each connection over the limit.

The same model suspected that a proxy's refusal of one gateway ends the client. It does not: `test_gateway_that_the_proxy_forbids_is_passed_over`.
