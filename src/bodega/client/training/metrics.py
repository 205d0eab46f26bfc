"""The training metrics of one attempt, as `AcceptUpdate.metrics` carries them."""

import logging
from typing import SupportsFloat

logger = logging.getLogger(__name__)

MIN_LOSS_RECORD_COUNT = 100  # The mean loss of fewer records could confirm a guess of their text.
_SIGNIFICANT_DIGIT_COUNT = 3


class TaskMetrics:
    def __init__(self) -> None:
        self._unread_losses: list[tuple[SupportsFloat, SupportsFloat]] = []
        self._loss_sum = self._weight_sum = 0.0

    @property
    def has_loss(self) -> bool:
        return bool(self._unread_losses or self._weight_sum)

    def add_loss(self, loss: SupportsFloat, weight: SupportsFloat) -> None:
        self._unread_losses.append((_copy_value(loss), _copy_value(weight)))

    def add_metrics(self, other: "TaskMetrics") -> None:
        self._unread_losses += other._unread_losses
        self._loss_sum += other._loss_sum
        self._weight_sum += other._weight_sum

    def read_values(self) -> None:
        """Call this on the trainer's thread, because reading a tensor waits for its device."""
        losses, self._unread_losses = self._unread_losses, []
        try:
            for loss, weight in losses:
                if float_weight := float(weight):  # The mean over a batch without targets is NaN.
                    self._loss_sum += float(loss) * float_weight
                    self._weight_sum += float_weight
        except (TypeError, ValueError, OverflowError, RuntimeError) as error:
            logger.warning(
                "the update reports no loss, since an argument of add_loss is no scalar: %s", error
            )
            self._loss_sum = self._weight_sum = 0.0

    def encode_metrics(self, record_count: int) -> dict[str, float] | None:
        if not self._weight_sum or record_count < MIN_LOSS_RECORD_COUNT:
            return None
        return {"loss": float(f"{self._loss_sum / self._weight_sum:.{_SIGNIFICANT_DIGIT_COUNT}g}")}


def _copy_value(value: SupportsFloat) -> SupportsFloat:
    """A PyTorch tensor may hold its autograd graph, and a CUDA graph overwrites its outputs."""
    return value.detach().clone() if hasattr(value, "detach") else value
