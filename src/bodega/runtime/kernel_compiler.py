"""The compiler settings that all Numba kernels share. Importing this module loads Numba."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from llvmlite import ir
from numba.core import cgutils
from numba.extending import intrinsic

from bodega.runtime.kernel_cache import KernelCache

FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])


def compile_kernel(function: FunctionT) -> FunctionT:
    """Compile `function` on its first call, cache it on disk, and release the GIL while it runs."""
    dispatcher = numba.njit(nogil=True, error_model="numpy", no_cfunc_wrapper=True)(function)
    dispatcher._cache = KernelCache(function)  # What `cache=True` does with Numba's own class.
    return cast(FunctionT, dispatcher)


def compile_inner_kernel(function: FunctionT) -> FunctionT:
    """Compile a function that kernels call per tag. It must neither allocate nor return an array.

    Counting references to array arguments would take an atomic operation for each, 50 ns per call.
    """
    return cast(FunctionT, numba.njit(_nrt=False, forceinline=True, error_model="numpy")(function))


def define_intrinsic(definition: Callable[..., Any]) -> Callable[..., Any]:
    """Register a function that emits LLVM code. Only kernels can call the result."""
    return cast(Callable[..., Any], intrinsic(definition))


def emit_prefetch(builder: Any, pointer: Any) -> None:
    """Emit the instruction that starts loading the cache line at `pointer`."""
    int32, byte_pointer = ir.IntType(32), ir.IntType(8).as_pointer()
    function_type = ir.FunctionType(ir.VoidType(), [byte_pointer, int32, int32, int32])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    # The constants mean: for reading, into all cache levels, as data.
    builder.call(function, [builder.bitcast(pointer, byte_pointer), int32(0), int32(3), int32(1)])
