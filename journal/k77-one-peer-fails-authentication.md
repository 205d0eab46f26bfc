# K77: one peer that failed authentication ended members and other nodes

Models testing the sources, the operator's tools and long runs found it: one expired certificate, or another process on a gateway's old port, ended `bodega train` and `bodega serve` although healthy peers served.

**Cause.** A failed check of the peer's certificate was `AccessDeniedError`, which no caller retries. It could not be told from bad credentials.

**Fix.** Every connection goes through `PeerConnector`, which turns that failure into a refusal by that peer. So the existing retry loops, for gateways, key services, stores and leaders, move on. A member or an
operator gets the permanent error once every address of that role has failed since the last success; an address that several processes share must fail eight times for each. A server never gets it.
A gateway of another run is treated alike.

**Tests.** `tests/cluster/test_peer_authentication.py`. **Cost.** A member with another cluster's credentials retries, and logs the cause, for as long as one gateway is unreachable.
