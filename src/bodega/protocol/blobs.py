"""Names and receipts of the blobs in the update store."""

import msgspec


class BlobReceipt(msgspec.Struct, frozen=True):
    store: str
    mac: bytes


def format_update_blob_name(session_id: int, update_id: str) -> str:
    return f"update.{session_id}.{update_id}"


def format_model_blob_name(version: int, digest: bytes) -> str:
    """The digest keeps apart what two competing aggregators write for one version."""
    return f"model.{version}.{digest.hex()}"
