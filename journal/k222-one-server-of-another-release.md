# K222: one machine that missed the upgrade ended upgraded members

**Found by** a model testing the operator's tools. One of three servers started with 0.3.0 after the upgrade. Five of ten starting members exited, as did stores that started beside it. `status` called the server unreachable.

**Cause.** One peer's protocol mismatch was a `FormatVersionError`, which no caller retries.

**Fix.** The rule of [K77](k77-one-peer-fails-authentication.md) covers it: a mismatch is a refusal by that peer. A member or an operator gets the permanent error once every address of the role has one, and a server never does. `status` names the cause.

**Tests.** `tests/transport/test_protocol_versions.py` and `tests/cluster/test_diagnosis.py`.

**Cost.** A member of the wrong release retries for as long as one gateway is unreachable.
