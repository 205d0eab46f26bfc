"""The operating system's side of a server process: `python -m bodega.node.process NODE_DIR PROCESS_NAME`.

An audit adds `COPY_ID PIPE_DESCRIPTOR`: the process runs on that copy of its state until the pipe is closed.
With an empty COPY_ID, it runs on its own state until then.
"""

import asyncio
import contextlib
import logging
import os
import pkgutil
import resource
import signal
import sys
import threading
from pathlib import Path

import uvloop
from pythonjsonlogger.msgspec import MsgspecFormatter

from bodega.node.control import load_control_state
from bodega.node.garbage_collector import run_garbage_collector
from bodega.node.huge_pages import move_heap_to_huge_pages
from bodega.node.layout import get_audit_directory, get_control_path, get_pid_path
from bodega.node.monitoring import serve_monitoring
from bodega.node.node_pids import NodePids
from bodega.node.pid_file import lock_pid_file
from bodega.node.process_config import read_process_config
from bodega.node.process_identity import read_identity, save_certificate
from bodega.node.server import ServerProcess
from bodega.node.start_refusals import publish_refusal
from bodega.protocol.errors import BodegaError, InputError
from bodega.protocol.identity import Role, TlsIdentity
from bodega.protocol.run.run_parameters import ConfigMismatchError
from bodega.protocol.topology import ProcessRole
from bodega.runtime.loop_executor import LoopExecutor
from bodega.runtime.process_group import ProcessGroup
from bodega.runtime.processor import Processor
from bodega.runtime.tasks import cancel_futures, list_leaf_errors
from bodega.runtime.traffic import TrafficCounters
from bodega.transport.certificate_renewal import run_renewals
from bodega.transport.certificates import read_expiry_time
from bodega.transport.router import Router
from bodega.transport.tls import TlsNetwork, create_network_runtime

logger = logging.getLogger("bodega.node.process")

_HANDOVER_TIMEOUT_SECONDS = 1.0
_MAX_THREAD_COUNT = 256  # Started on demand. A log sync must never queue behind merges and disk reads.


def exit_on_pipe_close(descriptor: int) -> None:
    """Whatever a process confirmed after its audit's death would be deleted with the copy."""
    os.read(descriptor, 1)
    os._exit(1)


async def serve_until_terminated(
    node_directory: Path,
    process_name: str,
    audit_directory: Path | None = None,
    runs_without_stores: bool = False,
) -> None:
    identity: TlsIdentity
    identity_changed = asyncio.Event()

    def use_identity(new_identity: TlsIdentity) -> None:
        nonlocal identity
        network.load_identity(new_identity)
        identity = new_identity
        identity_changed.set()
        server.certificate_metrics["certificate_expiry_unix_time"] = read_expiry_time(identity).timestamp()

    async def save_identity(renewed: TlsIdentity) -> None:
        await save_certificate(node_directory, process_name, renewed.certificate)
        if renewed.private_key == identity.private_key:  # Otherwise `node renew` has replaced it meanwhile.
            use_identity(renewed)

    def reload_config() -> None:
        """Take over a renewed certificate and further revocations. Other changes need a restart."""
        try:
            new_config = read_process_config(node_directory, process_name)
            server.add_revocations(new_config.revoked_members)
            use_identity(read_identity(node_directory, process_name, new_config))
        except BodegaError as error:
            logger.error("cannot reload the configuration in %s: %s", node_directory, error)
        else:
            logger.info("reloaded the configuration in %s", node_directory)

    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload_config)
    asyncio.get_running_loop().set_default_executor(LoopExecutor(_MAX_THREAD_COUNT))
    config = read_process_config(node_directory, process_name)
    identity = read_identity(node_directory, process_name, config)
    network = TlsNetwork(identity, Role.NODE)
    network.reports_member_keys = bool(config.tag_key)
    runtime, node_pids = create_network_runtime(network), NodePids(node_directory)
    processes = ProcessGroup(node_pids.list_pids)
    runtime.processor, runtime.traffic = Processor(processes), TrafficCounters(processes)
    server = ServerProcess(node_directory, config, process_name, runtime, audit_directory)
    server.rpc_server.requires_alpn = bool(config.tls.node_name_suffix)
    if config.requires_run_id:  # A run that release 0.3.0 created has certificates without the qualifier.
        server.rpc_server.required_run_qualifier = config.tls.node_name_suffix
    use_identity(identity)
    if server.registry:
        # Otherwise a long restore would count the stores of the stopped cluster as failed.
        server.registry.topology_controller.is_enabled = not runs_without_stores
        # Otherwise the first claim would wait for them, with the event loop blocked.
        pkgutil.resolve_name("bodega.shard.warmup:compile_kernels")()

    terminated = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, terminated.set)
    async with serve_monitoring(server), asyncio.TaskGroup() as tasks:
        collector_task = tasks.create_task(run_garbage_collector())
        huge_page_task = tasks.create_task(move_heap_to_huge_pages())
        # Only a store measures its node's CPU and disk.
        pid_tasks = [tasks.create_task(node_pids.run())] if server.info.role == ProcessRole.STORE else []
        server_task = tasks.create_task(server.run())
        renewal_task = tasks.create_task(
            run_renewals(server.context.router, lambda: identity, save_identity, identity_changed)
        )
        logger.info("starting %s on %s", process_name, server.info.address)
        await terminated.wait()
        if server.registry:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(server.registry.host.hand_over_leadership(), _HANDOVER_TIMEOUT_SECONDS)
        server_task.cancel()
        collector_task.cancel()
        huge_page_task.cancel()
        renewal_task.cancel()
        cancel_futures(pid_tasks)
    logger.info("stopped %s", process_name)


async def report_refusal(node_directory: Path, process_name: str, error: ConfigMismatchError) -> None:
    config = read_process_config(node_directory, process_name)
    run_id = config.manifest.run_id if config.requires_run_id else ""
    control = load_control_state(get_control_path(node_directory, process_name), config.topology, run_id)
    runtime = create_network_runtime(
        TlsNetwork(read_identity(node_directory, process_name, config), Role.NODE)
    )
    router = Router(runtime, control.topology, is_server=True)
    try:
        await publish_refusal(router, node_directory, process_name, str(error))
    finally:
        await router.close()


def main() -> None:
    node_directory, process_name = Path(sys.argv[1]).resolve(), sys.argv[2]
    log_handler = logging.StreamHandler()
    log_handler.setFormatter(
        MsgspecFormatter(
            ["levelname", "name", "message"], timestamp=True, static_fields={"process": process_name}
        )
    )
    logging.basicConfig(level=logging.INFO, handlers=[log_handler])
    os.umask(0o077)
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Until there is a configuration to reload.
    signal.pthread_sigmask(signal.SIG_SETMASK, ())  # The parent may have blocked signals.
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    audit_directory, runs_without_stores = None, False
    if sys.argv[3:]:
        audit_directory = get_audit_directory(node_directory, sys.argv[3]) if sys.argv[3] else None
        runs_without_stores = audit_directory is None
        threading.Thread(target=exit_on_pipe_close, args=[int(sys.argv[4])], daemon=True).start()
    try:
        lock_pid_file(get_pid_path(node_directory, process_name))
        uvloop.run(serve_until_terminated(node_directory, process_name, audit_directory, runs_without_stores))
    except* BodegaError as errors:
        error = list_leaf_errors(errors)[0]
        if isinstance(error, ConfigMismatchError):
            uvloop.run(report_refusal(node_directory, process_name, error))
        print(error, file=sys.stderr)  # The launcher shows the last line to the operator.
        sys.exit(2 if isinstance(error, InputError) else 1)


if __name__ == "__main__":
    main()
