"""Rejected: an RFC 9497 DLEQ proof per batch, in place of check elements. See journal/tag-key-check.md.

Prints the proof's cost per element with libsodium (the libsodium extra), and which faults it detects.

    python experiments/tagging_batch_proofs.py
"""

import hashlib
import random
import statistics
import time

import rbcl

from bodega.tagging import ristretto255
from bodega.tagging.oprf import split_batch

CONTEXT = b"OPRFV1-\x01-ristretto255-SHA512"
ELEMENT_COUNT = 1024

multiply_element = rbcl.crypto_scalarmult_ristretto255
multiply_base = rbcl.crypto_scalarmult_ristretto255_base
add_elements = rbcl.crypto_core_ristretto255_add


def encode_fields(*fields):
    return b"".join(len(field).to_bytes(2) + field for field in fields)


def hash_to_scalar(message):
    domain = b"HashToScalar-" + CONTEXT
    suffix = domain + bytes([len(domain)])
    seed = hashlib.sha512(bytes(128) + message + b"\x00\x40\x00" + suffix).digest()
    return rbcl.crypto_core_ristretto255_scalar_reduce(hashlib.sha512(seed + b"\x01" + suffix).digest())


def compute_weights(public_key, elements, products):
    seed = encode_fields(hashlib.sha512(encode_fields(public_key, b"Seed-" + CONTEXT)).digest())
    return b"".join(
        hash_to_scalar(seed + index.to_bytes(2) + encode_fields(*pair) + b"Composite")
        for index, pair in enumerate(zip(split_batch(elements), split_batch(products), strict=True))
    )


def sum_weighted_elements(weights, elements):
    total = bytes(32)
    for term in map(multiply_element, split_batch(weights), split_batch(elements)):
        total = add_elements(total, term)
    return total


def generate_proof(tag_key, elements, products, nonce):
    public_key = multiply_base(tag_key)
    composite = sum_weighted_elements(compute_weights(public_key, elements, products), elements)
    commitments = multiply_base(nonce), multiply_element(nonce, composite)
    transcript = encode_fields(public_key, composite, multiply_element(tag_key, composite), *commitments)
    challenge = hash_to_scalar(transcript + b"Challenge")
    masked_key = rbcl.crypto_core_ristretto255_scalar_mul(challenge, tag_key)
    return challenge + rbcl.crypto_core_ristretto255_scalar_sub(nonce, masked_key)


def verify_proof(public_key, elements, products, proof):
    challenge, response = split_batch(proof)
    weights = compute_weights(public_key, elements, products)
    composite, product = sum_weighted_elements(weights, elements), sum_weighted_elements(weights, products)
    commitments = (
        add_elements(multiply_base(response), multiply_element(challenge, public_key)),
        add_elements(multiply_element(response, composite), multiply_element(challenge, product)),
    )
    return challenge == hash_to_scalar(
        encode_fields(public_key, composite, product, *commitments) + b"Challenge"
    )


def check_rfc_vector():
    """RFC 9497, appendix A.1.2, test vector 1."""
    tag_key = bytes.fromhex("e6f73f344b79b379f1a0dd37e07ff62e38d9f71345ce62ae3a9bc60b04ccd909")
    element = bytes.fromhex("863f330cc1a1259ed5a5998a23acfd37fb4351a793a5b3c090b642ddc439b945")
    nonce = bytes.fromhex("222a5e897cf59db8145db8d16e597e8facb80ae7d4e26d9881aa6f61d645fc0e")
    proof = generate_proof(tag_key, element, multiply_element(tag_key, element), nonce)
    assert proof.hex() == (
        "ddef93772692e535d1a53903db24367355cc2cc78de93b3be5a8ffcc6985dd06"
        "6d4346421d17bf5117a2a1ff0fcb2a759f58a539dfbe857a40bce4cf49ec600d"
    )


def measure_microseconds(function):
    durations = []
    for _ in range(9):
        start_time = time.process_time()
        function()
        durations.append(time.process_time() - start_time)
    return statistics.median(durations) * 1e6 / ELEMENT_COUNT


def compare_checks():
    generator = random.Random(0)
    tag_key, nonce = ristretto255.generate_key(), ristretto255.generate_key()
    public_key = multiply_base(tag_key)
    digests = generator.randbytes(32 * (ELEMENT_COUNT - 16))
    elements, finalize_answer = ristretto255.blind_digests(public_key, digests)
    products = ristretto255.evaluate_elements(tag_key, elements)
    proof = generate_proof(tag_key, elements, products, nonce)
    assert verify_proof(public_key, elements, products, proof)
    for name, function in {
        "blind": lambda: ristretto255.blind_digests(public_key, digests),
        "evaluate": lambda: ristretto255.evaluate_elements(tag_key, elements),
        "finalize": lambda: finalize_answer(products),
        "generate proof": lambda: generate_proof(tag_key, elements, products, nonce),
        "verify proof": lambda: verify_proof(public_key, elements, products, proof),
    }.items():
        print(f"{name}: {measure_microseconds(function):.1f} us per element")
    for name, faulty_indexes in {
        "wrong key": set(range(ELEMENT_COUNT)),
        "one lane": set(range(3, ELEMENT_COUNT, 8)),
        "1% of elements": set(generator.sample(range(ELEMENT_COUNT), ELEMENT_COUNT // 100)),
        "one element": {generator.randrange(ELEMENT_COUNT)},
    }.items():
        faulty_products = b"".join(
            public_key if index in faulty_indexes else product
            for index, product in enumerate(split_batch(products))
        )
        faulty_proof = generate_proof(tag_key, elements, faulty_products, nonce)
        is_detected = not verify_proof(public_key, elements, faulty_products, faulty_proof)
        print(f"{name}: detected by the proof: {is_detected}")


if __name__ == "__main__":
    check_rfc_vector()
    compare_checks()
