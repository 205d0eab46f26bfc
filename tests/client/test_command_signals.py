"""One stop signal never costs `bodega train` its running task."""

import contextlib
import functools
import itertools
import json
import os
import signal
import socket
import subprocess
import sys

import psutil
import pytest

from bodega.client.stopping import handle_stop_signals
from tests.cluster.commands import BODEGA_COMMAND

# It runs `on_import` while it is loaded, and `on_batch` during its first batch.
TRAINER_SOURCE = """
import logging, os, signal, subprocess, sys, threading

has_logged_stop = threading.Event()
logging.getLogger("bodega.cli.train").addFilter(lambda _: has_logged_stop.set() or True)

def request_stop(signal_number):
    os.kill(os.getpid(), signal_number)
    assert has_logged_stop.wait(30)

{on_import}

def train(weights, batches):
    for batch in batches:
        {on_batch}
    return {{name: values * 0 + 1 for name, values in weights.items()}}
"""
SIGNALLED_WORKER_SOURCE = (
    "subprocess.run([sys.executable, '-c', 'import signal; signal.raise_signal(signal.SIGUSR1)'], check=True)"
)
SUBPROCESS_SOURCE = """
signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits SIG_IGN.
worker = subprocess.Popen(['cat'], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
"""


def create_command(create_member, on_import="", on_batch="pass"):
    credentials, data = create_member("a", range(100))
    (data.parent / "custom.py").write_text(TRAINER_SOURCE.format(on_import=on_import, on_batch=on_batch))
    command = [*BODEGA_COMMAND, "train", "--credentials", credentials, data, "--trainer", "custom:train"]
    return command, data.parent


def run_trainer(create_member, on_import="", on_batch="pass", **options):
    command, directory = create_command(create_member, on_import, on_batch)
    return subprocess.run(command, cwd=directory, stdout=subprocess.PIPE, text=True, timeout=60, **options)


@pytest.mark.parametrize(
    "on_batch",
    [
        pytest.param("request_stop(signal.SIGTERM); os.kill(os.getpid(), signal.SIGTERM)", id="repeated"),
        pytest.param(f"{SIGNALLED_WORKER_SOURCE}; request_stop(signal.SIGINT)", id="worker"),
    ],
)
def test_task_is_submitted_after_a_signal_to_the_whole_job(create_member, on_batch):
    result = run_trainer(create_member, on_batch=on_batch)
    assert (result.returncode, "trained 32 in 1 updates" in result.stdout) == (1, True)


@pytest.mark.parametrize(
    ("handler", "expected_summary"),
    [(signal.SIG_DFL, "trained 32 in 1 updates"), (signal.SIG_IGN, "trained 100 in 1 updates")],
    ids=["default", "nohup"],
)
def test_sighup_to_the_whole_job_is_a_stop_unless_it_is_ignored(create_member, handler, expected_summary):
    on_import = """
import multiprocessing
from bodega.client.async_client import AsyncClient

def stop_client(client, stop=AsyncClient.stop):
    stop(client)
    has_logged_stop.set()

AsyncClient.stop = stop_client
pool = multiprocessing.get_context("forkserver").Pool(1)
worker_pid = pool.apply(os.getpid)
"""
    on_batch = (
        "worker = subprocess.Popen(['cat'], stdin=subprocess.PIPE); os.killpg(0, signal.SIGHUP); "
        f"assert {handler == signal.SIG_IGN} or has_logged_stop.wait(30); worker.communicate(); "
        "assert (worker.returncode, pool.apply_async(os.getpid).get(30)) == (0, worker_pid)"
    )
    options = {"start_new_session": True, "preexec_fn": lambda: signal.signal(signal.SIGHUP, handler)}
    assert expected_summary in run_trainer(create_member, on_import, on_batch, **options).stdout


def test_exit_after_sighup_terminates_only_the_subprocesses_of_the_job(create_member):
    # Each outlives the command unless it is signalled. Those of the job hold its stdout open.
    on_import = """
from bodega.client.async_client import AsyncClient

def stop_client(client, stop=AsyncClient.stop):
    stop(client)
    has_logged_stop.set()

AsyncClient.stop = stop_client
"""
    read_descriptor, write_descriptor = os.pipe()
    on_batch = (
        "subprocess.Popen(['cat']); subprocess.Popen(['/bin/cat'], env={}); os.system('sleep 90 &'); "
        "detached = subprocess.Popen(['cat'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, "
        "start_new_session=True); "
        "open('pid', 'w').write(str(detached.pid)); request_stop(signal.SIGHUP)"
    )
    command, directory = create_command(create_member, on_import, on_batch)
    with open(read_descriptor) as reader, open(write_descriptor, "w"):
        options = {"stdin": reader, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "cwd": directory}
        restore_handler = functools.partial(signal.signal, signal.SIGHUP, signal.SIG_DFL)
        script = 'cat <&0 >/dev/null 2>&1 & echo $! >earlier_pid; exec "$@"'
        shell_command = ["bash", "-c", script, "bash", *command]
        result = subprocess.run(shell_command, timeout=60, preexec_fn=restore_handler, **options)
        assert b"trained 32 in 1 updates" in result.stdout
        for name in ("pid", "earlier_pid"):
            assert psutil.Process(int((directory / name).read_text())).status() != psutil.STATUS_ZOMBIE


def test_task_is_submitted_after_the_reader_of_the_log_has_exited(create_member):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "wb") as pipe:
        result = run_trainer(
            create_member, on_batch="print('step', flush=True); request_stop(signal.SIGINT)", stderr=pipe
        )
    assert (result.returncode, "trained 32 in 1 updates" in result.stdout) == (1, True)


def test_worker_can_print_after_the_reader_of_the_log_has_exited(create_member):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    on_batch = "subprocess.run([sys.executable, '-c', 'print(100_000 * \"x\")'], check=True, stdout=log)"
    with open(write_descriptor, "wb") as pipe:
        result = run_trainer(
            create_member, f"log = {write_descriptor}", on_batch, stderr=pipe, pass_fds=[write_descriptor]
        )
    assert "trained 100 in 1 updates" in result.stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K588: the pipe has no reader for a moment")
def test_worker_can_print_before_the_reader_of_the_log_is_replaced():
    source = """
import os, subprocess, threading
from bodega.cli import log_pipe

os.dup2((pipe := os.pipe())[1], 2)
log_pipe._replace_reader = lambda *_: threading.Event().wait()  # The thread has not been scheduled yet.
with log_pipe.ignore_log_errors():
    os.close(pipe[0])
    print(subprocess.run(["echo", "step"], stdout=2).returncode)
"""
    assert subprocess.check_output([sys.executable, "-c", source], timeout=60) == b"0\n"


SUBPROCESS_LOG_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K600: only writes to sys.stdout and sys.stderr are guarded"
)


@pytest.mark.parametrize(
    ("log_kind", "write_log"),
    [
        *itertools.product(
            ["pipe", "socket", "terminal", "full-disk"],
            ["logging.getLogger('bodega').warning('outage')", "print('step', flush=True)"],
        ),
        *(
            pytest.param(kind, "subprocess.run(['echo', 'step'], check=True)", marks=SUBPROCESS_LOG_XFAIL)
            for kind in ["socket", "terminal", "full-disk"]
        ),
    ],
)
def test_task_is_submitted_after_the_log_has_become_unwritable(create_member, log_kind, write_log):
    if log_kind == "full-disk":
        reader, writer = os.open(os.devnull, os.O_RDONLY), os.open("/dev/full", os.O_WRONLY)
    elif log_kind == "socket":
        reader, writer = (end.detach() for end in socket.socketpair())
    else:
        reader, writer = os.pipe() if log_kind == "pipe" else os.openpty()
    on_batch = (
        f"assert os.isatty(2) == {log_kind == 'terminal'}; print('started', file=open('started', 'w')); "
        f"sys.stdin.read(); {write_log}; request_stop(signal.SIGINT)"
    )
    command, directory = create_command(create_member, on_batch=on_batch)
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": writer}
    os.mkfifo(directory / "started")
    with subprocess.Popen([*command, "--json"], cwd=directory, **options) as process:
        os.close(writer)
        try:
            subprocess.run(["cat", "started"], cwd=directory, check=True, timeout=60)
            os.close(reader)
            output, _ = process.communicate(timeout=60)
        finally:
            process.kill()
    assert (process.returncode, json.loads(output).get("trained_record_count")) == (1, 32)


def test_trainer_can_reconfigure_and_sync_a_log_file(create_member, tmp_path):
    on_import, on_batch = "sys.stdout.reconfigure(encoding='utf-8')", "print('step'); os.fsync(1)"
    with open(tmp_path / "log", "w") as log_file:
        result = run_trainer(create_member, on_import, on_batch, stderr=log_file)
    assert (result.returncode, "step" in (tmp_path / "log").read_text()) == (0, True)


def test_log_resumes_after_a_temporary_write_error(create_member):
    on_batch = (
        "log = os.dup(2); os.dup2(os.open('/dev/full', os.O_WRONLY), 2); print('step', flush=True); "
        "assert os.path.samefile('/dev/full', '/proc/self/fd/2'); os.dup2(log, 2); print('resumed')"
    )
    result = run_trainer(create_member, on_batch=on_batch, stderr=subprocess.PIPE)
    assert (result.returncode, "resumed" in result.stderr) == (0, True)


def test_whole_log_precedes_the_summary(create_member):
    on_batch = "os.write(2, 300_000 * b'x'); request_stop(signal.SIGINT)"
    output = run_trainer(create_member, on_batch=on_batch, stderr=subprocess.STDOUT).stdout
    log, _, ending = output.partition("trained 32 in 1 updates")
    assert (log.count(1000 * "x"), "stopping after" in log, "Stopped before" in ending) == (300, True, True)


def test_log_has_the_last_output_of_a_trainer_that_crashes(create_member):
    result = run_trainer(create_member, "os.write(2, b'last line'); os._exit(3)", stderr=subprocess.PIPE)
    assert result.stderr.endswith("last line")


@pytest.mark.parametrize("start_method", ["fork", "forkserver"])
def test_workers_that_start_on_import_survive_signals_to_the_whole_job(create_member, start_method):
    on_import = f"import multiprocessing; pool = multiprocessing.get_context({start_method!r}).Pool(1)"
    on_batch = "pool.map_async(signal.raise_signal, [signal.SIGUSR1, signal.SIGINT]).get(10)"
    assert "trained 100 in 1 updates" in run_trainer(create_member, on_import, on_batch).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K587: the subprocess has no signal mask")
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGUSR1])
def test_subprocess_that_starts_on_import_survives_a_signal_to_the_whole_job(create_member, signal_number):
    on_batch = (
        f"worker.send_signal({signal_number.value}); assert worker.communicate(b'a')[0] == b'a'; "
        "request_stop(signal.SIGTERM)"
    )
    result = run_trainer(create_member, SUBPROCESS_SOURCE, on_batch)
    assert "trained 32 in 1 updates" in result.stdout


def test_trainer_can_interrupt_a_subprocess_that_starts_on_import(create_member):
    on_import = f"{SUBPROCESS_SOURCE}worker.send_signal(signal.SIGINT)"
    result = run_trainer(create_member, on_import, "assert worker.wait(30) == -signal.SIGINT")
    assert "trained 100 in 1 updates" in result.stdout


def test_ctrl_c_during_the_import_ends_its_subprocess(create_member):
    on_import = "subprocess.Popen(['sleep', '90']); os.killpg(0, signal.SIGINT); threading.Event().wait(90)"
    # A surviving process would keep the pipes open until the timeout.
    result = run_trainer(create_member, on_import, stderr=subprocess.PIPE, start_new_session=True)
    assert (result.returncode, result.stderr.strip().endswith("Aborted!")) == (1, True)


@pytest.mark.xfail(
    strict=True, raises=subprocess.CalledProcessError, reason="K587: the subprocess has no signal mask"
)
def test_subprocess_of_a_python_member_survives_the_warning():
    with handle_stop_signals(lambda: None):
        subprocess.run(
            [sys.executable, "-c", "import signal; signal.raise_signal(signal.SIGUSR1)"], check=True
        )


def test_ctrl_c_interrupts_the_import_of_the_trainer(create_member):
    on_import = "signal.raise_signal(signal.SIGINT)"
    result = run_trainer(create_member, on_import, stderr=subprocess.STDOUT)
    assert (result.returncode, result.stdout.strip().endswith("Aborted!")) == (1, True)


def test_ctrl_c_ends_an_import_that_waits_for_its_workers(create_member):
    on_import = """
import concurrent.futures, time
with concurrent.futures.ProcessPoolExecutor(1) as executor:
    executor.submit(time.sleep, 90)
    signal.raise_signal(signal.SIGINT)
"""
    # A surviving worker would keep the pipes open until the timeout.
    assert run_trainer(create_member, on_import, stderr=subprocess.PIPE).returncode == -signal.SIGINT


def test_command_trains_with_a_closed_standard_error(create_member):
    assert "trained 100 in 1 updates" in run_trainer(create_member, preexec_fn=lambda: os.close(2)).stdout


@pytest.mark.parametrize("start_method", ["spawn", "forkserver"])
def test_workers_of_a_python_member_survive_the_warning(start_method):
    source = f"""
import multiprocessing, signal
from bodega.client.stopping import handle_stop_signals

with handle_stop_signals(lambda: None), multiprocessing.get_context({start_method!r}).Pool(1) as pool:
    pool.apply_async(signal.raise_signal, [signal.SIGUSR1]).get(10)
assert signal.SIGUSR1 not in signal.pthread_sigmask(signal.SIG_BLOCK, [])
"""
    subprocess.run([sys.executable, "-c", source], check=True, timeout=60)


def test_warning_signal_stops_a_command_that_is_loading(create_member):
    result = run_trainer(create_member, on_import=f"signal.raise_signal({signal.SIGUSR1.value})")
    assert (result.returncode, "trained 0 in 0 updates" in result.stdout) == (1, True)


# The worker ignores the SIGTERM, and an unrelated child exits while the trainer waits for it.
SURVIVING_WORKER_SOURCE = """
import multiprocessing, os, signal, subprocess, sys, time
from bodega.cli import signals

def compute_result(results=None):
    time.sleep(2)
    return results and results.put(None)

def wait_until_sampled():
    count = len(sample_times)
    while len(sample_times) <= count + signals._USAGE_SAMPLE_COUNT:
        time.sleep(0.01)

sample_times, get_usage = [], signals._get_reaped_usage
signals._get_reaped_usage = lambda: sample_times.append(time.time()) or get_usage()
signals._WORKER_WAIT_TIMEOUT_SECONDS = 0.2
context = multiprocessing.get_context("forkserver" if sys.argv[1] == "forkserver" else "fork")
with signals.block_interrupts_in_workers(), signals.exit_on_worker_deadlock(lambda: True):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    if sys.argv[1] in ("pool", "young-pool"):
        pool = context.Pool(1)
        wait_for_result = lambda: pool.apply(compute_result)
    elif sys.argv[1] == "forkserver":
        signal.signal(signal.SIGTERM, lambda *_: None)  # The server would inherit SIG_IGN.
        pool = context.Pool(1, signal.signal, [signal.SIGTERM, signal.SIG_IGN])
        pool.apply(abs, [0])
        wait_for_result = lambda: pool.apply(time.sleep, [2])
    else:
        results = context.Queue()
        context.Process(target=compute_result, args=[results]).start()
        wait_for_result = results.get
    if sys.argv[1] != "young-pool":
        wait_until_sampled()
    os.killpg(0, signal.SIGTERM)
    subprocess.run(["true"])
    if sys.argv[1] in ("young-pool", "queue-and-exiting-worker"):
        (other_worker := context.Process()).start()
        other_worker.join()
    wait_for_result()
    os._exit(0)
"""
QUEUE_XFAIL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K142: a queue names no worker")


@pytest.mark.parametrize(
    "source",
    [
        "pool",
        "young-pool",
        "forkserver",
        pytest.param("queue", marks=QUEUE_XFAIL),
        pytest.param("queue-and-exiting-worker", marks=QUEUE_XFAIL),
    ],
)
def test_trainer_goes_on_if_the_workers_that_it_waits_for_survive_sigterm(source):
    command = [sys.executable, "-c", SURVIVING_WORKER_SOURCE, source]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            assert process.wait(60) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


DYING_WORKER_SOURCE = """
import multiprocessing, os, signal, sys, time
from bodega.cli import signals

def end_job():
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    os.killpg(0, signal.SIGTERM)

signal.signal(signal.SIGTERM, lambda *_: None)
signals._WORKER_WAIT_TIMEOUT_SECONDS = 0.2
context = multiprocessing.get_context("forkserver")
with signals.block_interrupts_in_workers():
    pool = context.Pool(1) if sys.argv[1] == "imported-pool" else None
with signals.block_interrupts_in_workers(), signals.exit_on_worker_deadlock(lambda: True):
    results = context.SimpleQueue()
    if sys.argv[1] == "process":
        (worker := context.Process(target=os.killpg, args=[0, signal.SIGTERM])).start()
        worker.join()
        worker.close()
    elif sys.argv[1] == "collected-process":
        (worker := context.Process(target=os.killpg, args=[0, signal.SIGTERM])).start()
        worker.join()
        del worker
    elif sys.argv[1] == "fork":
        os.waitpid(os.fork() or end_job(), 0)
    else:
        (pool or context.Pool(1)).apply(os.killpg, [0, signal.SIGTERM])
    results.get()
"""


@pytest.mark.parametrize("source", ["pool", "imported-pool", "process", "collected-process", "fork"])
def test_trainer_exits_if_sigterm_has_ended_the_worker_that_it_waits_for(source):
    command = [sys.executable, "-c", DYING_WORKER_SOURCE, source]
    result = subprocess.run(command, start_new_session=True, stderr=subprocess.PIPE, text=True, timeout=60)
    assert (result.returncode, "SIGTERM also ended" in result.stderr) == (1, True)


def test_fork_server_that_starts_on_import_survives_sigterm_to_the_whole_job(create_member):
    on_import = """
import multiprocessing
context = multiprocessing.get_context("forkserver")
pool = concurrent.futures.ProcessPoolExecutor(1, context, signal.signal, [signal.SIGTERM, signal.SIG_IGN])
pool.submit(int).result()
"""
    on_batch = (
        "os.killpg(0, signal.SIGTERM); assert has_logged_stop.wait(30); pool.submit(time.sleep, 1).result()"
    )
    result = run_trainer(
        create_member, f"import concurrent.futures, time{on_import}", on_batch, start_new_session=True
    )
    assert (result.returncode, "trained 32 in 1 updates" in result.stdout) == (1, True)


def test_worker_of_a_fork_server_that_the_trainer_starts_does_not_block_sigterm(create_member):
    on_import = """
import concurrent.futures, multiprocessing
def get_worker_mask():
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("forkserver")) as executor:
        return executor.submit(signal.pthread_sigmask, signal.SIG_BLOCK, []).result()
"""
    result = run_trainer(create_member, on_import, "assert signal.SIGTERM not in get_worker_mask()")
    assert "trained 100 in 1 updates" in result.stdout


def test_workers_that_start_after_sigterm_to_the_whole_job_are_not_retained(create_member):
    on_import = """
import multiprocessing, weakref
def run_worker():
    (worker := multiprocessing.get_context("fork").Process()).start()
    worker.join()
    return weakref.ref(worker)
"""
    # The watchdog's last samples may hold some of them.
    on_batch = (
        "os.killpg(0, signal.SIGTERM); assert has_logged_stop.wait(30); "
        "references = [run_worker() for _ in range(30)]; assert any(not item() for item in references)"
    )
    result = run_trainer(create_member, on_import, on_batch, start_new_session=True)
    assert (result.returncode, "trained 32 in 1 updates" in result.stdout) == (1, True)


def test_command_exits_if_sigterm_has_ended_a_forked_child_beside_a_surviving_pool(create_member):
    on_import = """
import multiprocessing
sys.modules["bodega.cli.signals"]._WORKER_WAIT_TIMEOUT_SECONDS = 0.2
context = multiprocessing.get_context("fork")
pool = context.Pool(1, signal.signal, [signal.SIGTERM, signal.SIG_IGN])
pool.apply(int)
def wait_for_dead_child():
    if not (pid := os.fork()):
        os.killpg(0, signal.SIGTERM)
        os._exit(0)
    os.waitpid(pid, 0)
    context.SimpleQueue().get()
"""
    command, directory = create_command(create_member, on_import, "wait_for_dead_child()")
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, start_new_session=True) as process:
        try:
            assert process.wait(60) == 1
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        assert b"SIGTERM also ended" in process.stderr.read()
