"""Valkey: 4 shards of one primary and two replicas, each with an fsync before the reply.

A claim is one Lua call with three multi-key commands. It is not linearizable across a failover.
"""

import numpy as np
import valkey
from processes import wait_until

from bodega.cluster.planning.ports import reserve_port_range

SHARD_COUNT = 4
VERSION_COMMAND = ("valkey-server", "--version")

# A tag's value names the batch that won it, and that batch's own key exists once it is done.
_CLAIM_SCRIPT = """
local batch, packed_tags = ARGV[1], ARGV[2]
local tags, states, writes, owners, lost = {}, {}, {}, {}, {}
for index = 1, #packed_tags / 16 do tags[index] = packed_tags:sub(16 * index - 15, 16 * index) end
for index, owner in ipairs(redis.call('MGET', unpack(tags))) do
    states[index] = '\\1'
    if owner then
        owners[#owners + 1], lost[#lost + 1] = owner, index
    else
        writes[#writes + 1] = tags[index]
        writes[#writes + 1] = batch
    end
end
if #writes > 0 then redis.call('MSET', unpack(writes)) end
if #owners > 0 then
    for position, is_done in ipairs(redis.call('MGET', unpack(owners))) do
        states[lost[position]] = is_done and '\\3' or '\\2'
    end
end
return table.concat(states)
"""


def start_servers(group):
    first_port = reserve_port_range(3 * SHARD_COUNT)
    for index in range(3 * SHARD_COUNT):
        (directory := group.directory / f"valkey-{index}").mkdir()
        options = {"port": first_port + index, "bind": "127.0.0.1", "dir": directory, "save": ""}
        options |= {"appendonly": "yes", "appendfsync": "always", "auto-aof-rewrite-percentage": 0}
        options |= {"repl-diskless-sync-delay": 0}
        if index >= SHARD_COUNT:
            options["replicaof"] = f"127.0.0.1 {first_port + index % SHARD_COUNT}"
        group.start_process(
            "valkey-server", *(part for key in options for part in (f"--{key}", options[key]))
        )
    for port in range(first_port, first_port + SHARD_COUNT):
        server = valkey.Valkey(port=port)
        wait_until(
            lambda server=server: server.set("ready", 1) and server.wait(2, 500) == 2, valkey.ValkeyError
        )
    return first_port


class Connection:
    def __init__(self, first_port):
        self._servers = [
            valkey.Valkey(port=first_port + shard, socket_timeout=None) for shard in range(SHARD_COUNT)
        ]
        (self._script_sha,) = {server.script_load(_CLAIM_SCRIPT) for server in self._servers}

    def claim_tags(self, shard, batch_id, tags):
        states = self._run_durably(shard, "EVALSHA", self._script_sha, 0, batch_id, tags.tobytes())
        return np.frombuffer(states, np.uint8)

    def mark_done(self, shard, batch_ids):
        self._run_durably(shard, "MSET", *(part for batch_id in batch_ids for part in (batch_id, 1)))

    def _run_durably(self, shard, *command):
        pipeline = self._servers[shard].pipeline(transaction=False)
        pipeline.execute_command(*command)
        # Without WAIT, WAITAOF waits for the replica's next periodic report.
        pipeline.execute_command("WAIT", 1, 0)
        pipeline.execute_command("WAITAOF", 1, 1, 0)
        return pipeline.execute()[0]
