"""The timeouts that several components share. They derive from the election timeout and the call timeout."""

from bodega.protocol.limits import CALL_TIMEOUT_SECONDS

ELECTION_TIMEOUT_SECONDS = 1.0  # No election ends sooner after the leader's last message.
FAILOVER_SECONDS = 3 * ELECTION_TIMEOUT_SECONDS  # By then a group normally has a new leader.
# Of a call to one process that may be down, if the caller can continue without the reply.
PROBE_TIMEOUT_SECONDS = 1.5 * ELECTION_TIMEOUT_SECONDS

QUERY_TIMEOUT_SECONDS = 2 * CALL_TIMEOUT_SECONDS  # Of a read from a leader, including a failover.
COMMAND_TIMEOUT_SECONDS = 6 * CALL_TIMEOUT_SECONDS  # Of a call without which a user's command fails.

POSITION_WAIT_SECONDS = 0.4 * CALL_TIMEOUT_SECONDS  # A server that is behind waits this long, then refuses.
REFUSAL_RETRY_SECONDS = 0.4 * CALL_TIMEOUT_SECONDS  # The `retry_after_seconds` of a refusal that may last.
