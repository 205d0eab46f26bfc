"""Compares crypto_mb's X25519 with libsodium's on structured and random elements.

Needs the crypto-mb extra. journal/tag-x25519.md has the result and its consequence.
"""

import itertools
import os

from bodega.tagging.crypto_mb import MultiBufferLibrary
from bodega.tagging.x25519 import multiply_with_libsodium

FIELD_PRIME = 2**255 - 19
LIMB_VALUES = [0, 1, 2**51, 2**52 - 20, 2**52 - 19, 2**52 - 2, 2**52 - 1]

VALUES_BY_FAMILY = {
    "below 2000": range(2000),
    "within 2000 of 2^255": range(2**255 - 2000, 2**255),
    "near a power of two or its negative": {
        (sign * 2**exponent + offset) % FIELD_PRIME
        for sign in (1, -1)
        for exponent in range(255)
        for offset in range(-20, 21)
    },
    "extreme 52-bit limbs": {
        sum(limb << 52 * index for index, limb in enumerate(limbs)) % 2**255
        for limbs in itertools.product(LIMB_VALUES, repeat=5)
    },
    "random": [int.from_bytes(os.urandom(32)) for _ in range(100_000)],
}

if __name__ == "__main__":
    library = MultiBufferLibrary()
    for family, values in VALUES_BY_FAMILY.items():
        pairs = [(os.urandom(32), value.to_bytes(32, "little")) for value in values]
        mismatch_count = sum(
            library.multiply_elements(*pair) != multiply_with_libsodium(*pair) for pair in pairs
        )
        print(f"{family}: {mismatch_count} of {len(pairs)} products differ")
