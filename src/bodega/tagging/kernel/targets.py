"""The instruction sets that the kernel is generated for."""

import dataclasses
import enum
import functools
import os

import llvmlite.binding as llvm

from bodega.protocol.errors import InputError

TARGET_VARIABLE = "BODEGA_KERNEL_TARGET"
GROUP_SIZE = 16  # Every array has a multiple of this many columns, and every lane count divides it.
P = 2**255 - 19
FOLD_FACTOR = 19  # 2^255 modulo P.


class Multiplier(enum.Enum):
    INTEGER_52 = enum.auto()  # IFMA, on five unsigned limbs.
    DOUBLE = enum.auto()  # Fused multiply-add, on five signed limbs in doubles.
    INTEGER_32 = enum.auto()  # On ten unsigned limbs.


@dataclasses.dataclass(frozen=True)
class Target:
    name: str
    features: tuple[str, ...]  # Beyond the architecture's baseline, as LLVM names them.
    lane_count: int  # 64-bit lanes per vector register.
    multiplier: Multiplier

    @property
    def has_ifma(self) -> bool:
        return self.multiplier is Multiplier.INTEGER_52

    @property
    def has_double_limbs(self) -> bool:
        return self.multiplier is Multiplier.DOUBLE

    @property
    def has_permutation(self) -> bool:
        return "avx512f" in self.features

    @property
    def base_window_bits(self) -> int:
        """Of a fixed base's scalar. Wider windows save additions, but each doubles the table lookup."""
        return 6 if self.has_permutation else 4

    @property
    def base_window_count(self) -> int:
        return 252 // self.base_window_bits

    @property
    def base_scalar_word_count(self) -> int:
        """No window spans two words."""
        return -(-self.base_window_count // (64 // self.base_window_bits))

    @property
    def limb_count(self) -> int:
        return 10 if self.multiplier is Multiplier.INTEGER_32 else 5

    @functools.cached_property
    def limb_offsets(self) -> list[int]:
        """Limb i has the weight 2^ceil(255 i / limb_count): radix 2^51, or radix 2^25.5."""
        return [-(-255 * index // self.limb_count) for index in range(self.limb_count)]

    @functools.cached_property
    def limb_widths(self) -> list[int]:
        ends = [*self.limb_offsets[1:], 255]
        return [end - offset for offset, end in zip(self.limb_offsets, ends, strict=True)]

    @functools.cached_property
    def operand_bounds(self) -> list[int]:
        """The largest limbs of a multiplier's operand, of a loop's state and of an element in memory.

        IFMA ignores the bits above 52. A 32-bit multiplier must be able to take 19 times a limb.
        A double's magnitude is at most half the radix, plus a carry.
        """
        if self.has_double_limbs:
            return [2**50 + 2**10] * self.limb_count
        return [2**52 - 1 if self.has_ifma else (2**32 - 1) // 19 >> 26 - width for width in self.limb_widths]

    def split_limbs(self, value: int) -> list[int]:
        layout = zip(self.limb_offsets, self.limb_widths, strict=True)
        return [(value >> offset) % 2**width for offset, width in layout]


_AVX512_FEATURES = ("avx512f", "avx512dq", "avx512vl", "avx512bw")
IFMA = Target("ifma", (*_AVX512_FEATURES, "avx512ifma"), 8, Multiplier.INTEGER_52)
AVX512 = Target("avx512", _AVX512_FEATURES, 8, Multiplier.DOUBLE)
AVX2 = Target("avx2", ("avx2", "fma"), 4, Multiplier.DOUBLE)
PORTABLE = Target("portable", (), 2, Multiplier.INTEGER_32)  # SSE2 on x86-64, NEON on AArch64.
TARGETS = (IFMA, AVX512, AVX2, PORTABLE)


@functools.cache
def list_supported_targets() -> list[Target]:
    """Return the targets that this CPU and operating system can run, the fastest first."""
    features = llvm.get_host_cpu_features()
    return [target for target in TARGETS if all(features.get(name) for name in target.features)]


def choose_target() -> Target:
    targets = {target.name: target for target in list_supported_targets()}
    name = os.environ.get(TARGET_VARIABLE) or next(iter(targets))
    if name not in targets:
        raise InputError(f"{TARGET_VARIABLE}={name!r}, but this CPU supports only {', '.join(targets)}")
    return targets[name]
