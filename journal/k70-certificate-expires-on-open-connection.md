# K70: an expired certificate kept working on an open connection

A model testing the protocol saw such a member open sessions, claim and tag.

**Cause.** Only the handshake checked the expiry.

**Fix.** Both ends compare the expiry of the peer's certificate with their clock at each read, and end the connection. A client then checks its own certificate, and exits if it has expired.
The first version answered `access_denied`. A model testing it set one gateway's clock ahead, which ended one of six members, so the error is now retryable.
The second checked only the certificates of members and applicants, so an expired server kept its connections.

**Test.** `tests/transport/test_certificate_expiry.py`.

**Cost.** One clock reading per read. A cluster whose certificates nobody renewed stops at their expiry, and not at its next reconnection.
Connections that are older than a renewal all reconnect when the old certificates expire.
