"""Curve25519 and SHA-512 for batches, one value per SIMD lane, generated as LLVM IR.

The arithmetic modules do not compute: each operator emits instructions through a `Backend`. Python
control flow therefore cannot depend on a secret. From the bottom up:

    targets      the instruction sets, and the limb layout of each
    words        64-bit operations, with an interval that excludes overflow
    doubles      integers in floating point, with an affine form that excludes rounding
    double_limbs multiplication and carries of limbs in doubles
    field        GF(2^255 - 19)
    edwards      the group law, and multiplication by signed windows
    ristretto    RFC 9496
    montgomery   the ladder of RFC 7748, the signs of its products, and Elligator 2
    sha512       FIPS 180-4
    stages       the exported functions: loops over the columns of arrays
    llvm_ir      the backend that writes IR; tests/tagging/proofs has backends that write formulas
    object_code  compilation and its cache
    library      the exported functions on NumPy arrays
"""
