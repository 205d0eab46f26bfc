# K70: an expired certificate kept working on an open connection

A model testing the protocol saw such a member open sessions, claim and tag.

**Cause.** Only the handshake checked the expiry.

**Fix.** A server compares the expiry of a member's or applicant's certificate with its clock at each read, and ends the connection. The client then checks its certificate, and exits if it has expired.
The first version answered `access_denied`. A model testing it set one gateway's clock ahead, which ended one of six members, so the error is now retryable.

**Tests.** `tests/transport/test_member_limits.py`. **Cost.** One clock reading per read.

**Still open.** A server's certificate is checked only in the handshake (strict xfail: `test_server_certificate_expires_on_an_open_connection`).
