# K90: members hung at the gateway of a removed node

A model testing the operator's tools found it: up to 7 of 20 clients trained nothing while a removed server still ran.

**Cause.** The registries refused the gateway's polls, but it kept its last leaders and passed on refusals that asked for a retry.

**Fix.** A gateway whose node is in `removed_nodes` stops polling, drops its leaders, reports `NO_ROUTE` and answers `unreachable`, so members move on.
That alone left a member whose credentials name only removed gateways in retries, and made its `refresh` fail, as a model testing the fix found. Until its first response, a member now asks for the topology once a second gateway answers `unreachable`.

**Tests.** `tests/gateway/test_routes.py`, `tests/transport/test_member_router.py`. **Cost.** A member that starts during an outage polls the topology.
