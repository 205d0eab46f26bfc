"""Signal handling for commands that start other processes."""

import asyncio
import collections
import contextlib
import logging
import multiprocessing.util
import os
import resource
import signal
import subprocess
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable, Coroutine, Iterator
from multiprocessing import resource_tracker
from multiprocessing.pool import Pool, ThreadPool
from multiprocessing.process import BaseProcess
from types import FrameType
from typing import Any, Self, TypeVar

import click
import psutil

from bodega.client.stopping import decorate_function, mask_warning_signal

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_COMMAND_PID_VARIABLE = "BODEGA_TRAIN_PID"
_WORKER_WAIT_TIMEOUT_SECONDS = 5.0
_USAGE_SAMPLE_COUNT, _USAGE_SAMPLE_SECONDS = 10, 0.02

# Blocks SIGTERM in a fork server, but not in its workers. A worker's own children keep the worker's mask.
_FORK_SERVER_PREFIX = """\
import os, signal
masks = [signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])]
os.register_at_fork(after_in_child=lambda: masks and signal.pthread_sigmask(signal.SIG_SETMASK, masks.pop()))
"""


def run_until_signalled(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """SIGINT, SIGTERM or SIGHUP cancels `coroutine`. Further signals do not interrupt its cleanup."""

    async def run_task() -> ResultT:
        task = asyncio.create_task(coroutine)
        is_main_thread = threading.current_thread() is threading.main_thread()  # Only it can have handlers.
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP) if is_main_thread else ():
            if signal.getsignal(signal_number) != signal.SIG_IGN:  # As under nohup.
                asyncio.get_running_loop().add_signal_handler(signal_number, cancel_once, task)
        return await task

    def cancel_once(task: asyncio.Task[ResultT]) -> None:
        if not task.cancelling():
            task.cancel()

    try:
        return asyncio.run(run_task())
    except asyncio.CancelledError:
        raise click.Abort from None


@contextlib.contextmanager
def isolate_forked_processes() -> Iterator[None]:
    """Keep processes that are forked in the block from sharing the event loop's signal handling.

    A child inherits the loop's empty SIGTERM handler, so it cannot be terminated, and its wakeup descriptor,
    through which the child's signals reach the parent. SIGINT keeps the empty handler: a terminal sends it to
    every process of the group, and workers must finish the current batch.
    """
    is_active = True
    thread_state = threading.local()

    def block_signals() -> None:
        # The child may be signalled before `reset_child` has run.
        thread_state.mask = signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGINT, signal.SIGTERM))

    def restore_mask() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, thread_state.mask)

    def reset_child() -> None:
        nonlocal is_active
        if is_active:
            is_active = False  # The child's own children inherit the handlers that it installs.
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        restore_mask()

    os.register_at_fork(before=block_signals, after_in_parent=restore_mask, after_in_child=reset_child)
    try:
        yield
    finally:
        is_active = False  # Fork hooks cannot be unregistered.


@contextlib.contextmanager
def block_interrupts() -> Iterator[None]:
    """Keep Ctrl-C, SIGHUP and a scheduler's warning from the processes that this thread starts."""
    with mask_warning_signal():  # It restores the whole mask.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
        resource_tracker.ensure_running()  # Its start unblocks SIGINT, so it must not happen later.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
        yield


@contextlib.contextmanager
def block_interrupts_in_workers() -> Iterator[None]:
    """Apply `block_interrupts` only while `multiprocessing` starts a worker, so Ctrl-C ends a long import."""

    def handle_interrupt(signal_number: int, frame: FrameType | None) -> None:
        if _list_workers():  # They do not get the signal, and an exception's cleanup would wait for them.
            exit_with_children(signal_number, frame)
        raise KeyboardInterrupt

    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, handle_interrupt)
    try:
        with decorate_function(BaseProcess, "start", block_interrupts()), _block_sigterm_in_fork_server():
            yield
    finally:
        if signal.getsignal(signal.SIGINT) is handle_interrupt:
            signal.signal(signal.SIGINT, signal.default_int_handler)


def _block_sigterm_in_fork_server() -> contextlib.AbstractContextManager[None]:
    """Without its server, `multiprocessing` reports living workers as dead. It exits with its clients.

    The block must not be nested: a second prefix would save a mask in which SIGTERM is already blocked.
    """

    def decorate_spawn(spawn: Callable[..., int]) -> Callable[..., int]:
        def spawn_process(path: bytes, arguments: list[Any], descriptors: object) -> int:
            arguments = list(arguments)
            index = arguments.index("-c") + 1 if "-c" in arguments else 0
            if index and "multiprocessing.forkserver" in arguments[index]:
                arguments[index] = _FORK_SERVER_PREFIX + arguments[index]
            return spawn(path, arguments, descriptors)

        return spawn_process

    return decorate_function(multiprocessing.util, "spawnv_passfds", decorate_spawn)


class DeferredSignal:
    """Within its block, records a signal that would end the process, until an event loop handles it."""

    def __init__(self, signal_number: int) -> None:
        self._signal_number = signal_number
        self._has_arrived = False
        self._previous_handler = signal.getsignal(signal_number)

    def __enter__(self) -> Self:
        if self._previous_handler == signal.SIG_DFL:
            signal.signal(self._signal_number, self._record_signal)
        return self

    def __exit__(self, *_: object) -> None:
        if signal.getsignal(self._signal_number) == self._record_signal:
            signal.signal(self._signal_number, signal.SIG_DFL)

    def add_loop_handler(self, handler: Callable[[], None]) -> None:
        """A handler that other code has installed meanwhile stays."""
        if signal.getsignal(self._signal_number) == self._record_signal:
            asyncio.get_running_loop().add_signal_handler(self._signal_number, handler)
        if self._has_arrived:
            handler()

    def _record_signal(self, *_: object) -> None:
        self._has_arrived = True


def track_subprocesses() -> Callable[[], object]:
    """Return a function after whose call the exit terminates the job's processes that start from now on.

    They have SIGHUP blocked, so they would outlive a closed terminal. An orphan is known by its environment.
    """
    earlier_children = set(psutil.Process().children())  # A shell may have started them before its `exec`.
    os.environ[_COMMAND_PID_VARIABLE] = pid_text = str(os.getpid())

    def terminate_subprocesses() -> None:
        children = set(psutil.Process().children()) - earlier_children
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error, ProcessLookupError):
                is_in_job = process.pid != os.getpid() and os.getpgid(process.pid) == os.getpgrp()
                if is_in_job and (
                    process in children or process.environ().get(_COMMAND_PID_VARIABLE) == pid_text
                ):
                    process.terminate()

    # With a negative priority, it follows the trainer's exit handlers and the end of its workers.
    return lambda: multiprocessing.util.Finalize(None, terminate_subprocesses, exitpriority=-1000)


def exit_with_children(signal_number: int, _: object) -> None:
    """A handler that also ends the processes that `block_interrupts` has kept Ctrl-C from."""
    signal.signal(signal_number, signal.SIG_DFL)
    _terminate_children()
    signal.raise_signal(signal_number)


@contextlib.contextmanager
def exit_on_worker_deadlock(is_stopping: Callable[[], bool]) -> Iterator[None]:
    """Exit if `multiprocessing` waits for workers that a SIGTERM to the process group or cgroup has ended.

    A handler cannot tell who else got the signal, and `Pool` replaces its workers at once, so an idle child
    process detects it. The check then outlives the block, since a pool also hangs in its exit handler.
    """

    # Of the workers since the oldest sample. A strong reference would keep a worker's descriptors open.
    start_threads: dict[weakref.ref[BaseProcess], threading.Thread] = {}

    def record_starts(start: Callable[[BaseProcess], None]) -> Callable[[BaseProcess], None]:
        def start_worker(worker: BaseProcess) -> None:
            start(worker)
            if watcher.is_alive():  # Otherwise, as in a forked worker, nothing removes the entry.
                start_threads[weakref.ref(worker)] = threading.current_thread()

        return start_worker

    def take_sample() -> tuple[resource.struct_rusage, set[weakref.ref[BaseProcess]], set[BaseProcess]]:
        return _get_reaped_usage(), set(start_threads), _list_workers()

    def watch_calls() -> None:
        # `Pool` may reap a dead worker before the sentinel has died, hence several samples.
        samples = collections.deque([initial_sample], maxlen=_USAGE_SAMPLE_COUNT)
        # Reaping the sentinel would change the usage, so after SIGTERM it stays a zombie.
        while not (status := os.waitid(os.P_PID, sentinel.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
            samples.append(take_sample())
            for reference in samples[0][1]:
                start_threads.pop(reference, None)
            time.sleep(_USAGE_SAMPLE_SECONDS)
        if status.si_status != signal.SIGTERM:
            sentinel.communicate()
            return
        usage, _, earlier_workers = samples[0]
        previous_frames: set[FrameType] = set()
        while not (
            (frames := _list_multiprocessing_frames(set(start_threads.values()))) & previous_frames
            and is_stopping()
        ):
            previous_frames = frames
            time.sleep(_WORKER_WAIT_TIMEOUT_SECONDS)
        workers = earlier_workers | {reference() for reference in list(start_threads)} | _list_workers()
        # The usage omits a fork server's workers, which are not children of this process.
        if _get_reaped_usage() == usage and not any(map(_has_exited, workers)):
            return
        logger.error(
            "SIGTERM also ended the trainer's workers, for which multiprocessing still waits; exiting. "
            "To let the trainer finish, signal the command alone (KillMode=mixed under systemd)"
        )
        _terminate_children()
        os._exit(1)

    command = [sys.executable, "-ISc", "import sys; sys.stdin.read()"]
    initial_sample = take_sample()
    with block_interrupts():
        sentinel = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
    sentinel_process = psutil.Process(sentinel.pid)  # Unlike `Popen.kill`, its `kill` does not reap.
    (watcher := threading.Thread(target=watch_calls, daemon=True)).start()
    try:
        with decorate_function(BaseProcess, "start", record_starts):
            yield
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            sentinel_process.kill()  # A forked worker may hold its pipe open.


def _get_reaped_usage() -> resource.struct_rusage:
    """The result changes whenever a child process is reaped, however briefly it has run."""
    return resource.getrusage(resource.RUSAGE_CHILDREN)


def _list_workers() -> set[BaseProcess]:
    """`active_children` would remove processes from this set, which races with the trainer's `join`."""
    return set(multiprocessing.process._children)  # type: ignore[attr-defined]


def _is_intact_pool(pool: object, start_threads: set[threading.Thread]) -> bool:
    """Whether `pool` is a Pool whose workers are alive, and whose own thread has replaced none."""
    workers = set(pool._pool) if isinstance(pool, Pool) else set()  # type: ignore[attr-defined]
    return (
        bool(workers)
        and getattr(pool, "_worker_handler", None) not in start_threads
        and not any(map(_has_exited, workers))
    )


def _has_exited(worker: BaseProcess | None) -> bool:
    """None stands for a collected worker. `multiprocessing` references each one until it has exited."""
    try:
        return worker is None or worker.exitcode is not None
    except ValueError:  # The trainer has closed it, which needs its exit.
        return True


def _list_multiprocessing_frames(start_threads: set[threading.Thread]) -> set[FrameType]:
    """Return each thread's innermost one. Daemon threads are left out, since those of a pool always wait."""
    current_frames, frames = sys._current_frames(), set()
    for thread in threading.enumerate():
        if thread.daemon or thread.ident not in current_frames:
            continue
        for frame, _ in traceback.walk_stack(current_frames[thread.ident]):
            if frame.f_globals.get("__package__") == "multiprocessing":
                # A result that a ThreadPool owes depends on no process.
                owner = frame.f_locals.get("self")
                pool = owner if isinstance(owner, Pool) else getattr(owner, "_pool", None)
                if type(pool) is not ThreadPool and not _is_intact_pool(pool, start_threads):
                    frames.add(frame)
                break
    return frames


def _terminate_children() -> None:
    for child in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error, ProcessLookupError):
            if os.getpgid(child.pid) == os.getpgrp():
                child.terminate()
