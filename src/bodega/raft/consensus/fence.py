"""Keeps a vote or acknowledgement from before a restart out of any quorum that is formed after it."""


class RestartFence:
    """`token` changes whenever this replica restarts or learns of a peer's restart, and goes out in every
    response. A requester that sees a changed token starts a new `epoch`, and counts only responses to
    requests of that epoch. So if a member of a counted quorum restarts, its polls reach the other members
    after they responded, and their answers cover what it forgot.
    """

    def __init__(self, incarnation: int) -> None:
        self.token = incarnation
        self.epoch = incarnation
        self._peer_tokens: dict[str, int] = {}
        self._poll_nonces: dict[str, int] = {}

    def observe_poll(self, peer: str, nonce: int) -> bool:
        """Return whether the poll started a new epoch."""
        if self._poll_nonces.get(peer) == nonce:
            return False
        self._poll_nonces[peer] = nonce
        self.token += 1
        self.epoch += 1
        return True

    def observe_token(self, peer: str, token: int) -> bool:
        """Return whether the token started a new epoch."""
        if self._peer_tokens.get(peer) == token:
            return False
        self._peer_tokens[peer] = token
        self.epoch += 1
        return True
