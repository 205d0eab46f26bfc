"""The CPU time of a full and a resumed TLS handshake of a member. See journal/failure-detection.md.

Both ends run in memory, with the host's OpenSSL configuration. For comparison it also times the key
exchange alone in each group, with `openssl speed`.
"""

import contextlib
import ssl
import subprocess
import time

from bodega.protocol.identity import SHARED_SERVER_NAMES, Peer, Role
from bodega.transport.certificates import create_authority, issue_identity
from bodega.transport.tls import TlsNetwork

HANDSHAKE_COUNT = 200


def run_handshake(client_context, server_context, session, seconds):
    """Add each end's CPU time to `seconds`, and return the client's end."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    server_name = SHARED_SERVER_NAMES[Role.GATEWAY]
    ends = {
        "member": client_context.wrap_bio(to_client, to_server, server_hostname=server_name, session=session),
        "gateway": server_context.wrap_bio(to_server, to_client, server_side=True),
    }
    for name, end in 3 * list(ends.items()):
        start_seconds = time.process_time()
        with contextlib.suppress(ssl.SSLWantReadError):
            end.read()  # It advances the handshake, and then receives the ticket.
        seconds[name] += time.process_time() - start_seconds
    return ends["member"]


def main():
    authority = create_authority("experiment")
    member = TlsNetwork(issue_identity(authority, Peer(Role.MEMBER, "member", 1)), Role.MEMBER)
    gateway = TlsNetwork(issue_identity(authority, Peer(Role.GATEWAY, "server-1")), Role.GATEWAY)
    for ticket_count in (0, 1):
        gateway._server_context.num_tickets = ticket_count
        session, seconds = None, {"member": 0.0, "gateway": 0.0}
        for _ in range(HANDSHAKE_COUNT):
            end = run_handshake(member._client_context, gateway._server_context, session, seconds)
            session = end.session if ticket_count else None
        milliseconds = {name: round(1000 * total / HANDSHAKE_COUNT, 2) for name, total in seconds.items()}
        print(f"resumed: {end.session_reused}, ms per handshake: {milliseconds}")
    command = ["openssl", "speed", "-seconds", "1", "ecdhp384", "ecdhp256", "ecdhx25519"]
    print(
        *subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()[-3:],
        sep="\n",
    )


if __name__ == "__main__":
    main()
