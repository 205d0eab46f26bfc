"""What a member tells the ledger about the size of its update, and how it reads a refusal of that size."""

from bodega.protocol.errors import InputError
from bodega.protocol.model.outliers import LimitKind, Outlier

_SIGNIFICANT_BIT_COUNT = 4  # The error is at most 1/16.


def round_work(token_count: int) -> int:
    """Return at least 1. An exact count could identify the record of a small update by its length."""
    step = 1 << max(0, token_count.bit_length() - _SIGNIFICANT_BIT_COUNT)
    return max(1, (token_count + step // 2) // step * step)


def create_outlier_error(update_id: str, outlier: Outlier) -> InputError:
    origin = (
        "the earlier updates or the initial model"
        if outlier.limit_kind == LimitKind.RATIO
        else "the model's size"
    )
    cause = (
        "the scale of the inputs"
        if outlier.is_buffer
        else "the learning rate, and that you submit a difference"
    )
    tensors = "buffers or integers" if outlier.is_buffer else "deltas"
    return InputError(
        f"update {update_id} was refused: the norm of its {tensors} is "
        f"{outlier.norm:.3g}, above the limit of {outlier.max_norm:.3g} that follows from {origin}. "
        f"Its records stay untrained. Check {cause}. If the records are long, state their tokens with "
        "task.add_trained_tokens. If the update is right, ask the operator to raise "
        f"`bodega model limit {outlier.limit_kind.option_name}`"
    )
