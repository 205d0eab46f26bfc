"""What a client reports about its remaining records. Shares in a `mean` run are estimated from it."""

import msgspec

from bodega.protocol.request import Count


class BacklogReport(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The first two counts add up to the client's records that it does not know to be done or declined."""

    exclusive_record_count: Count  # Claimed by this client, or not known to be shared.
    shared_record_count: Count  # Other members may train them, or may have done so already.
    trained_record_count: Count  # The exclusive records that are trained, and in no accepted update yet.
    is_tagging: bool  # Then the counts will grow.


class SessionBacklog(msgspec.Struct, array_like=True, frozen=True, gc=False):
    report: BacklogReport
    accepted_record_count: int  # The session's, when the report arrived.

    def count_trained_records(self, accepted_record_count: int) -> int:
        """Return those that are still in no accepted update, given the session's current count."""
        return max(0, self.report.trained_record_count - (accepted_record_count - self.accepted_record_count))
