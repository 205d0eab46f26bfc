"""Which model versions members are downloading, so that every store keeps its slices of them.

This is not replicated. A new leader learns of a download with its next read, and until then the stores
apply the previous leader's list.
"""

import asyncio

from bodega.protocol.limits import DOWNLOAD_TIMEOUT_SECONDS


class ModelDownloads:
    def __init__(self) -> None:
        self._deadlines: dict[str, float] = {}

    def exchange_versions(self, download_names: list[str]) -> list[str]:
        """Record one store's report, and return the recent reports of all."""
        now = asyncio.get_running_loop().time()
        self._deadlines = {version: time for version, time in self._deadlines.items() if time > now}
        self._deadlines |= dict.fromkeys(download_names, now + DOWNLOAD_TIMEOUT_SECONDS)
        return list(self._deadlines)
