"""A runtime hook that makes a server write all that it receives, inside TLS, to a file."""

import os
from pathlib import Path

from bodega.transport.framing import FramedConnection

CAPTURE_VARIABLE = "BODEGA_TEST_CAPTURE_DIRECTORY"


def capture_traffic(runtime):
    directory = Path(os.environ[CAPTURE_VARIABLE])
    receive_data = FramedConnection.data_received

    def record_data(connection, data):
        with (directory / f"{os.getpid()}-{id(connection)}").open("ab") as capture_file:
            capture_file.write(data)
        receive_data(connection, data)

    FramedConnection.data_received = record_data
