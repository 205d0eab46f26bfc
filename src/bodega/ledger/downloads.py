"""Which model versions members are downloading, so that every store keeps its slices of them.

This is not replicated. A new leader learns it from the stores within a second, and at worst a member
starts again with the newest version.
"""

import asyncio

_DOWNLOAD_TIMEOUT_SECONDS = 30.0  # Without a chunk.


class ModelDownloads:
    def __init__(self) -> None:
        self._deadlines: dict[str, float] = {}

    def exchange_versions(self, download_names: list[str]) -> list[str]:
        """Record one store's report, and return the recent reports of all."""
        now = asyncio.get_running_loop().time()
        self._deadlines = {version: time for version, time in self._deadlines.items() if time > now}
        self._deadlines |= dict.fromkeys(download_names, now + _DOWNLOAD_TIMEOUT_SECONDS)
        return list(self._deadlines)
