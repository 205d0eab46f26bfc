# K462: an upload of a leaked key was accepted after `reissue` had returned

**Found by** a model testing named operators and keys. With the stores paused, the old key's update was accepted seconds after the command.

**Cause.** Servers checked a key only when its request arrived. A store then asked the ledger with the member's number alone, and a reissue keeps that number.

**Fix.** The ledger's leader checks the requester when a request arrives, and again when it proposes a command for it (`ledger/revocation_gate.py`). A request that revokes a key waits for all earlier proposals before it replies. This covers operators and tokens too, and changes nothing that a replica computes.

A store now states the uploader's key version. If one of an earlier release omits it, and the member has a revoked key, the store gets a `ConflictError` and returns its receipts. The member then submits with its own key.

**Rejected.** Ending the member's sessions in the revoking entry needs a new cluster version, and would end the sessions of a member that replaces its own key.

**What remains.** An opening or renewal that is already queued for the next tick still commits. Shards, stores and key nodes learn a revocation from the control state, so they may serve the key briefly; no update follows from that.

**Tests.** `tests/ledger/test_revoked_requests.py`, which also tries every request type of the ledger with each revocable role.

**Cost.** Two set look-ups per request and proposal once a run has a revocation, and one round trip per revocation. Neither was measured.
