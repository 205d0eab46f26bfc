"""One rotation for all updates of a round, with which an aggregator could add codes and rotate back once.

It prints the error of the mean of correlated updates, and the cost of folding, beside one seed per update.
"""

import time

import numba
import numpy as np

from bodega.codec.rotation import decode_blocks, encode_blocks


@numba.njit
def add_levels(total, words, scales):
    """Add blocks of 2 bits in the rotated domain. `words` has each block's scale and planes as uint32."""
    for block in range(len(words)):
        for word in range(8):
            low, high, scale = words[block, 1 + word], words[block, 9 + word], scales[block]
            target = total[block, word]
            for bit in range(len(target)):
                mask = np.uint32(1 << bit)
                target[bit] += (scale if low & mask else -scale) + (
                    scale + scale if high & mask else -scale - scale
                )


def measure_error(update_count, correlation, shares_seed):
    random = np.random.default_rng(0)
    common = random.standard_normal(2**14)
    expected, total = np.zeros(common.size), np.zeros(common.size, np.float32)
    for index in range(update_count):
        delta = correlation**0.5 * common + (1 - correlation) ** 0.5 * random.standard_normal(common.size)
        seed = b"" if shares_seed else index.to_bytes(4)
        decode_blocks(encode_blocks(delta, 2, seed, is_unbiased=True), seed, total, base=total)
        expected += delta
    return np.linalg.norm(total - expected) / np.linalg.norm(expected)


def main():
    for update_count in (16, 4000):
        for correlation in (0.1, 0.5, 0.9, 1):
            own, shared = (measure_error(update_count, correlation, flag) for flag in (False, True))
            print(f"{update_count=} {correlation=}: own seeds {own:.3f}, one seed {shared:.3f}")
    total = np.random.default_rng(0).standard_normal((2**13, 8, 32), np.float32)
    blocks = encode_blocks(total, 2, b"", is_unbiased=True)
    folds = {
        "own seeds": lambda: decode_blocks(blocks, b"", total, base=total),
        "one seed": lambda: add_levels(total, blocks.view(np.uint32).reshape(-1, 17), blocks["scale"]),
    }
    for name, fold_update in 3 * list(folds.items()):
        fold_update()
        start_time = time.process_time()
        for _ in range(200):
            fold_update()
        print(f"{name}: {(time.process_time() - start_time) * 5e6 / total.size:.2f} CPU-ms per million")


if __name__ == "__main__":
    main()
