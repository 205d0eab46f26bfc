# K77: one peer that failed authentication ended members and other nodes

Models testing the sources, the operator's tools and long runs found it: one expired certificate, or another process on a gateway's old port, ended `bodega train` and `bodega serve` although healthy peers served.

**Cause.** A failed check of the peer's certificate was `AccessDeniedError`, which no caller retries. It could not be told from bad credentials.

**Fix.** Every connection goes through `PeerConnector`, which turns that failure into a refusal by that peer. So the existing retry loops, for gateways, key services, stores and leaders, move on. A member or an
operator gets the permanent error once every address of that role has failed since the last success; an address that several processes share must fail eight times for each. A server never gets it.
A gateway of another run is treated alike, with one addition. A model testing this fix found that the previous run's credentials retried for ever if they named a removed server.
So that error is also permanent once most addresses of a role serve another run and the rest have failed.

**Tests.** `tests/cluster/test_peer_authentication.py` and `tests/transport/test_peer_connector.py`. **Cost.** A member with another cluster's credentials retries, and logs the cause, for as long as one gateway is unreachable.

That cost cannot be removed. Such a member sees exactly what one with valid credentials sees when two addresses were reassigned and its third gateway is restarting, and exiting then is the original bug.
`test_the_unreachable_peer_decides_whether_the_credentials_are_wrong` shows both outcomes after the same three failures.
So it is the intended behaviour, and the member guide describes it: a client exits only if every peer of a role fails authentication.
