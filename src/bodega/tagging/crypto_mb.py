"""X25519 on eight AVX-512 IFMA lanes at once, from Intel's crypto_mb (the optional extra `crypto-mb`)."""

import array
import ctypes
import importlib.metadata

from bodega.protocol.key_messages import ELEMENT_BYTES
from bodega.tagging.oprf import LANE_COUNT

# In dependency order. The wheels install them outside the loader's search path.
_LIBRARY_FILES = (
    ("intel-cmplr-lib-rt", "libintlc.so.5"),
    ("intel-cmplr-lib-rt", "libimf.so"),
    ("intel-cmplr-lib-rt", "libirng.so"),
    ("intel-cmplr-lib-rt", "libsvml.so"),
    ("ipp-crypto", "libcrypto_mb.so"),
)
# The element -1 has low order, but crypto_mb 2026.2 returns nonzero products for it.
_MINUS_ONE_PREFIX = (2**255 - 20).to_bytes(ELEMENT_BYTES, "little")[:-1]


class MultiBufferLibrary:
    """Raises PackageNotFoundError without the extra, and OSError if a library cannot be loaded."""

    def __init__(self) -> None:
        for distribution_name, file_name in _LIBRARY_FILES:
            files = importlib.metadata.files(distribution_name) or []
            paths = [str(file.locate()) for file in files if file.name == file_name]
            if not paths:
                raise OSError(f"distribution {distribution_name} has no file {file_name}")
            library = ctypes.PyDLL(paths[0])  # Keeps the GIL, for the reason given in ristretto255.py.
        self._multiply_lanes = library.mbx_x25519_mb8
        self._multiply_lanes.argtypes = [ctypes.c_void_p] * 3

    def multiply_elements(self, scalars: bytes, elements: bytes) -> bytes | None:
        """Multiply pairwise. Return None if a product is zero, or if this CPU is not supported."""
        if _MINUS_ONE_PREFIX in elements:
            return None
        padding_count = -(len(elements) // ELEMENT_BYTES) % LANE_COUNT
        operands = [
            array.array("B", batch + batch[:ELEMENT_BYTES] * padding_count) for batch in (scalars, elements)
        ]
        products = array.array("B", bytes(len(operands[0])))
        # Each call takes three arrays of LANE_COUNT pointers.
        pointer_arrays = [
            array.array("Q", _get_addresses(batch, ELEMENT_BYTES)) for batch in (products, *operands)
        ]
        if any(
            map(self._multiply_lanes, *(_get_addresses(pointers, LANE_COUNT) for pointers in pointer_arrays))
        ):
            return None
        return products.tobytes()[: len(elements)]


def _get_addresses(items: "array.array[int]", item_step: int) -> range:
    start, item_count = items.buffer_info()
    return range(start, start + item_count * items.itemsize, item_step * items.itemsize)
