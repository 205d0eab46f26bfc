# Checking the run once per connection

`init --previous-run` keeps the certificate authority and the addresses, so that members keep their credentials. Only `OpenSession` checked the run, by its test
tag. With credentials that were not refreshed, `lookup` and `overlap` derived tags with the old salt and reported done records as not done, `overlap`
registered those tags, and `model download` replaced the trained model with the next run's initial one.

| Option | Cost | Gap |
|---|---|---|
| `DescribeRun` at the start of each command | One round trip | A client that reconnects after the change of run |
| The run's id in each request | Bytes and a comparison per request; every message changes | |
| A first frame on each connection | A new frame kind, and a state in the server's connection | |
| The run in the gateway's certificate name | None | Existing gateways need new certificates |
| **ALPN in the TLS handshake** | About 34 bytes each way per handshake | A client that omits it is not checked |

Each side offers `bodega-run-ID`. Python's `ssl` completes a handshake without a common protocol, so the member sees that none was selected, and closes the connection before
it has sent a frame. That gives an error with a remedy instead of a TLS alert. The gateway runs no Python for the check. The gap is acceptable, since the
check guards against a mistake: a member of the previous run is a member of this one too. Enrolment and `refresh` use it to reach any run.
