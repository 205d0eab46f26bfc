"""A supervisor for `bodega train --trainer`, and the probes that it fails. See journal/supervised-trainer.md.

python experiments/supervised_trainer.py  # Prints each probe's result without and with the supervisor.
python experiments/supervised_trainer.py COMMAND...  # Supervises COMMAND.
"""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import tempfile
import termios
import threading

import psutil

FORWARDED_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1)
TIMEOUT_SECONDS = 5

# Like the command, a probe handles the stop signals, and then finishes its batch.
PROBE_SOURCE = """
import multiprocessing, os, signal, subprocess, sys, time
pool, worker = multiprocessing.get_context("fork").Pool(1), subprocess.Popen(["sleep", "2"])
for number in (signal.SIGINT, signal.SIGTERM, signal.SIGUSR1):
    signal.signal(number, lambda *_: None)
result = pool.apply_async(time.sleep, [2])
time.sleep(0.3)
os.write(int(sys.argv[1]), b"s")
{batch}
os.write(int(sys.argv[1]), b"f")
"""
PROBES = {  # The batch, the signal, its recipients and the log.
    "SIGTERM to the group, with a Pool": ("result.get()", signal.SIGTERM, "group", "file"),
    "SIGTERM to every process, with a Pool": ("result.get()", signal.SIGTERM, "all", "file"),
    "SIGINT to the group, with a subprocess": ("assert not worker.wait()", signal.SIGINT, "group", "file"),
    "SIGUSR1 to every process, with a subprocess": (
        "assert not worker.wait()",
        signal.SIGUSR1,
        "all",
        "file",
    ),
    "A subprocess writes to a full disk": ("subprocess.run(['echo'], check=True)", 0, "group", "full"),
    "fsync of a log file": ("os.fsync(1)", 0, "group", "file"),
    "A prompt on /dev/tty": ("open('/dev/tty')", 0, "group", "terminal"),
}


def supervise_command(command):
    """Run `command` in a session of its own, relay its output, and end its group after it."""
    child = subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, start_new_session=True, close_fds=False
    )
    for number in FORWARDED_SIGNALS:
        signal.signal(number, lambda number, _: child.send_signal(number))

    def relay_output():
        while data := child.stdout.read1():
            with contextlib.suppress(OSError):
                os.write(2, data)

    (relay := threading.Thread(target=relay_output)).start()
    child.wait()
    with contextlib.suppress(ProcessLookupError):
        os.killpg(child.pid, signal.SIGKILL)
    relay.join()
    return child.returncode


def run_probe(prefix, batch, signal_number, recipients, log_kind):
    """Return whether the batch finishes."""
    reader, writer = os.pipe()
    with contextlib.ExitStack() as resources:
        _, log = (resources.enter_context(open(end, "wb")) for end in os.openpty())
        if log_kind != "terminal":
            log = resources.enter_context(
                tempfile.TemporaryFile() if log_kind == "file" else open("/dev/full", "wb")  # noqa: SIM115
            )
        job = subprocess.Popen(
            [*prefix, sys.executable, "-c", PROBE_SOURCE.format(batch=batch), str(writer)],
            stdout=log,
            stderr=log,
            pass_fds=[writer],
            start_new_session=True,
            preexec_fn=lambda: log_kind == "terminal" and fcntl.ioctl(1, termios.TIOCSCTTY, 0),
        )
        os.close(writer)
        progress = resources.enter_context(open(reader, "rb", buffering=0))
        progress.read(1)
        processes = [root := psutil.Process(job.pid), *root.children(recursive=True)]
        if signal_number and recipients == "group":
            os.killpg(job.pid, signal_number)
        for process in processes if recipients == "all" else ():  # As systemd and Slurm do.
            process.send_signal(signal_number)
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(TIMEOUT_SECONDS)
        for process in [*processes, *(root.children(recursive=True) if job.poll() is None else ())]:
            with contextlib.suppress(psutil.Error):
                process.kill()
        job.wait()
        os.set_blocking(reader, False)
        return progress.read(1) == b"f"


if __name__ == "__main__":
    if sys.argv[1:]:
        sys.exit(supervise_command(sys.argv[1:]))
    for name, probe in PROBES.items():
        print(name, *(run_probe(prefix, *probe) for prefix in ([], [sys.executable, __file__])), flush=True)
