"""The checker's verdicts."""

import enum

import msgspec

_MAX_EXAMPLES = 5


class Promise(enum.StrEnum):
    P1 = "P1"  # Done only with an accepted update, which reaches the model.
    P2 = "P2"  # No tag is in two accepted updates, or twice in one.
    P3 = "P3"  # Every record of a live client is trained.
    P4 = "P4"  # Takeover within 30 s of expiry.
    P5 = "P5"  # Each tag's state changes are linearizable.
    P6 = "P6"  # No tag is held by two unexpired sessions.
    P7 = "P7"  # Servers see only keyed tags.
    P8 = "P8"  # A record that was reported as excluded enters no later update.


class PromiseVerdict(msgspec.Struct):
    checked_count: int = 0  # Zero means that the run did not exercise the promise.
    violation_count: int = 0
    examples: list[str] = []


class CheckReport(msgspec.Struct):
    promises: dict[Promise, PromiseVerdict] = msgspec.field(
        default_factory=lambda: {promise: PromiseVerdict() for promise in Promise}
    )
    tag_operation_count: int = 0
    takeover_tag_count: int = 0  # Tags won again after their holder's session ended.
    takeover_max_seconds: float = 0.0  # From the end of the lease, while a live client waited.

    @property
    def violation_count(self) -> int:
        return sum(verdict.violation_count for verdict in self.promises.values())

    def add_result(
        self, promise: Promise, checked_count: int, violation_count: int, description: str
    ) -> None:
        verdict = self.promises[promise]
        verdict.checked_count += checked_count
        verdict.violation_count += violation_count
        if violation_count and len(verdict.examples) < _MAX_EXAMPLES:
            verdict.examples.append(description)

    def require(self, promise: Promise, condition: bool, description: str) -> None:
        self.add_result(promise, 1, not condition, description)

    def describe_violations(self) -> list[str]:
        return [
            f"{promise}: {text}" for promise, verdict in self.promises.items() for text in verdict.examples
        ]
