"""The instruction sets that the kernel is generated for."""

import dataclasses
import functools
import os

import llvmlite.binding as llvm

from bodega.protocol.errors import InputError

TARGET_VARIABLE = "BODEGA_KERNEL_TARGET"
GROUP_SIZE = 16  # Every array has a multiple of this many columns, and every lane count divides it.


@dataclasses.dataclass(frozen=True)
class Target:
    name: str
    features: tuple[str, ...]  # Beyond the architecture's baseline, as LLVM names them.
    lane_count: int  # 64-bit lanes per vector register.
    has_ifma: bool  # 52-bit multiply-add. Without it, the multiplier takes 32-bit operands.

    @property
    def limb_count(self) -> int:
        return 5 if self.has_ifma else 10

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
        """
        return [2**52 - 1 if self.has_ifma else (2**32 - 1) // 19 >> 26 - width for width in self.limb_widths]

    def split_limbs(self, value: int) -> list[int]:
        layout = zip(self.limb_offsets, self.limb_widths, strict=True)
        return [(value >> offset) % 2**width for offset, width in layout]


IFMA = Target("ifma", ("avx512f", "avx512dq", "avx512vl", "avx512bw", "avx512ifma"), 8, has_ifma=True)
AVX2 = Target("avx2", ("avx2",), 4, has_ifma=False)
PORTABLE = Target("portable", (), 2, has_ifma=False)  # SSE2 on x86-64, NEON on AArch64.
TARGETS = (IFMA, AVX2, PORTABLE)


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
