"""The release that each session's client has stated. It is only reported, so it is not replicated."""

from bodega.ledger.live_state import LiveState


class ClientReleases:
    """For one term. A new leader learns each release from the session's next renewal."""

    def __init__(self, live: LiveState) -> None:
        self._live = live
        self._releases: dict[int, str] = {}

    def record_release(self, session_id: int, release: str) -> None:
        self._releases[session_id] = release
        if len(self._releases) > 2 * len(sessions := self._live.sessions):
            self._releases = {key: value for key, value in self._releases.items() if key in sessions}

    def get_release(self, session_id: int) -> str | None:
        return self._releases.get(session_id)
