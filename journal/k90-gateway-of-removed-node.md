# K90: members hung at the gateway of a removed node

A model testing the operator's tools found it: up to 7 of 20 clients trained nothing while a removed server still ran.

**Cause.** The registries refused the gateway's polls, but it kept its last leaders and passed on refusals that asked for a retry.

**Fix.** A gateway whose node is in `removed_nodes` stops polling, drops its leaders, reports `NO_ROUTE` and answers `unreachable`, so members move on.

**Tests.** `tests/gateway/test_routes.py`. **Cost.** None known.
