"""A member for torchrun whose rank 1 alone receives SIGTERM, while rank 0 waits."""

import os
import signal
import sys
import threading

import torch

from bodega.client.pipeline.engine import Engine
from bodega.integrations.pytorch import DistributedClient


def schedule_signal():
    """The result is the same if the signal precedes the wait."""
    if torch.distributed.get_rank() == 1:
        threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGTERM)).start()


def stop_waiting_for_records(credentials_path, records_path, directory):
    with DistributedClient(credentials_path, [records_path], directory, stop_on_signals=True) as client:
        schedule_signal()
        assert not list(client.iter_tasks())


def stop_waiting_for_service(credentials_path, records_path, directory):
    process_ids = [None, None]
    torch.distributed.all_gather_object(process_ids, os.getpid())

    async def wait_until_stopped(engine):
        os.kill(process_ids[1], signal.SIGTERM)
        await engine.wait_until(lambda: engine.is_stopping)

    Engine.wait_until_connected = wait_until_stopped
    with DistributedClient(credentials_path, [records_path], directory, stop_on_signals=True) as client:
        assert not list(client.iter_tasks())


if __name__ == "__main__":
    torch.distributed.init_process_group("gloo")
    stop_waiting_for_records(*sys.argv[1:])
    stop_waiting_for_service(*sys.argv[1:])
    print(f"rank {torch.distributed.get_rank()} stopped")
    torch.distributed.destroy_process_group()
