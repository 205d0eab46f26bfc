"""PostgreSQL: a primary and two standbys, of which one must flush before the reply.

A claim is one batched INSERT ... ON CONFLICT, and a done batch is one row. Arrays travel in binary.
"""

import os
import shutil
import struct
import subprocess

import numpy as np
import psycopg
from processes import wait_until

from bodega.cluster.planning.ports import reserve_port_range
from bodega.protocol.shard_messages import TagState

SHARD_COUNT = 1
VERSION_COMMAND = ("postgres", "--version")

_USER = "nobody" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root.
_SETTINGS = "listen_addresses=127.0.0.1 unix_socket_directories= shared_buffers=4GB max_wal_size=16GB jit=off"
_SCHEMA = """
CREATE TABLE claims (tag uuid PRIMARY KEY, batch_id bigint NOT NULL) WITH (autovacuum_enabled = false);
CREATE TABLE done_batches (batch_id bigint PRIMARY KEY);
"""
# The tags arrive sorted, so concurrent inserts cannot deadlock.
_INSERT = b"""
WITH won AS (INSERT INTO claims SELECT unnest($1::uuid[]), $2::bigint ON CONFLICT DO NOTHING RETURNING tag)
SELECT string_agg(uuid_send(tag), '') FROM won
"""
_FIND_DONE = b"""
SELECT string_agg(uuid_send(tag), '') FROM claims JOIN done_batches USING (batch_id)
WHERE tag = ANY($1::uuid[])
"""
_UUID_OID = 2950


def start_servers(group):
    first_port = reserve_port_range(3)
    if _USER:
        shutil.chown(group.directory, _USER)

    def run_tool(*command):
        subprocess.run(
            [*map(str, command), "-U", "postgres"],
            user=_USER,
            cwd=group.directory,
            check=True,
            capture_output=True,
        )

    for index in range(3):
        directory = group.directory / f"postgresql-{index}"
        if index == 0:
            run_tool("initdb", "-D", directory)
        else:
            run_tool(
                "pg_basebackup", "-D", directory, "-h", "127.0.0.1", "-p", first_port, "-R", "-c", "fast"
            )
        settings = [*_SETTINGS.split(), f"port={first_port + index}", "synchronous_standby_names=ANY 1 (*)"]
        group.start_process(
            "postgres", "-D", directory, *(f"--{setting}" for setting in settings), user=_USER
        )
        wait_until(lambda index=index: not _connect(first_port + index).close(), psycopg.OperationalError)
    with _connect(first_port) as connection:
        connection.execute(_SCHEMA)
    return first_port


class Connection:
    def __init__(self, port):
        self._connection = _connect(port)
        self._connection.execute(
            "SET enable_seqscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off"
        )
        self._connection.pgconn.prepare(b"insert", _INSERT)
        self._connection.pgconn.prepare(b"find_done", _FIND_DONE)

    def claim_tags(self, shard, batch_id, tags):
        keys = tags.view("S16").ravel()
        is_won = np.isin(keys, self._query_tags(b"insert", np.sort(keys), struct.pack(">q", batch_id)))
        is_done = np.isin(keys, self._query_tags(b"find_done", keys[~is_won]))
        return np.select([is_won, is_done], [TagState.WON, TagState.DONE], TagState.CONTESTED).astype(
            np.uint8
        )

    def mark_done(self, shard, batch_ids):
        self._connection.execute("INSERT INTO done_batches SELECT unnest(%s::bigint[])", [batch_ids])

    def _query_tags(self, statement, keys, *parameters):
        elements = np.empty(len(keys), [("length", ">i4"), ("value", "S16")])
        elements["length"], elements["value"] = 16, keys
        array = struct.pack(">5i", 1, 0, _UUID_OID, len(keys), 1) + elements.tobytes()
        values = [array, *parameters]
        result = self._connection.pgconn.exec_prepared(statement, values, [1] * len(values), result_format=1)
        if result.status != psycopg.pq.ExecStatus.TUPLES_OK:
            raise RuntimeError(result.error_message.decode())
        return np.frombuffer(result.get_value(0, 0) or b"", "S16")


def _connect(port):
    return psycopg.connect(host="127.0.0.1", port=port, user="postgres", autocommit=True)
