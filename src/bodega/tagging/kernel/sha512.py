"""The SHA-512 compression function of FIPS 180-4, section 6.4.2."""

import functools
import math
from collections.abc import Callable
from typing import Any

from bodega.tagging.kernel.words import WORD_MAX, Word

BLOCK_WORD_COUNT = 16


def _compute_cube_root(value: int) -> int:
    root = 1 << -(-value.bit_length() // 3)
    while root**3 > value:
        root = (2 * root + value // root**2) // 3
    return root


# Sections 4.2.3 and 5.3.5: the first 64 fractional bits of roots of the first primes.
_PRIMES = [n for n in range(2, 410) if all(n % divisor for divisor in range(2, math.isqrt(n) + 1))]
ROUND_CONSTANTS = [_compute_cube_root(prime << 192) % 2**64 for prime in _PRIMES]
INITIAL_STATE = [math.isqrt(prime << 128) % 2**64 for prime in _PRIMES[:8]]


def compress_block(state: list[Word], block: list[Word], load_constant: Callable[[Any], Word]) -> list[Word]:
    def run_round(index: Any, words: list[Word]) -> list[Word]:
        a, b, c, d, e, f, g, h, *w = words  # w is the message schedule from this round on.
        choice = g ^ (e & (f ^ g))
        majority = (a & b) | (c & (a | b))
        t1 = _add_words(h, load_constant(index), w[0], choice, _xor_rotations(e, 14, 18, 41))
        t2 = _add_words(majority, _xor_rotations(a, 28, 34, 39))
        sigma0 = _xor_rotations(w[1], 1, 8) ^ (w[1] >> 7)
        sigma1 = _xor_rotations(w[14], 19, 61) ^ (w[14] >> 6)
        next_w = _add_words(w[0], sigma0, w[9], sigma1)
        return [_add_words(t1, t2), a, b, c, _add_words(d, t1), e, f, g, *w[1:], next_w]

    initial = state + block
    final = state[0].backend.repeat(len(ROUND_CONSTANTS), run_round, initial, [WORD_MAX] * len(initial))
    return list(map(_add_words, state, final))


def _add_words(*words: Word) -> Word:
    return functools.reduce(Word.add_wrapping, words)


def _xor_rotations(word: Word, *bit_counts: int) -> Word:
    rotations = [(word >> count) | word.shift_left_wrapping(64 - count) for count in bit_counts]
    return functools.reduce(Word.__xor__, rotations)
