"""Certificates with a validity of seconds, which must renew themselves while the run goes on."""

import asyncio
import ctypes
import datetime
import time

from bodega.client.opening import load_credentials
from bodega.cluster.access.operator_file import OperatorFile
from bodega.cluster.launcher import stop_cluster
from bodega.transport import certificates
from tests.cluster.commands import create_client, get_pids, get_status, run_command, wait_until


def test_every_certificate_outlives_its_expiry_without_a_restart_or_a_lost_lease(
    start_new_cluster, tmp_path, monkeypatch
):
    cluster = start_new_cluster(node_count=1, lease_seconds=6)
    member_path, operator = tmp_path / "member.toml", OperatorFile(tmp_path / "operator.toml")
    validity_seconds = certificates.get_validity_seconds()
    with monkeypatch.context() as patch:
        # Otherwise `node renew` would seal one certificate per 6 s of the authority's validity.
        patch.setattr(certificates, "get_validity_seconds", lambda: validity_seconds)
        patch.setattr(certificates, "_CERTIFICATE_VALIDITY", datetime.timedelta(seconds=12))
        run_command("node", "renew", cluster.path)
        run_command("operator", "add", cluster.path, "viewer", "--read-only", "--output", operator.path)
        expiry_time = certificates.read_expiry_time(cluster.add_member("library", member_path).tls)
    pids = get_pids(cluster)

    def has_first_certificate_expired():
        get_status(operator)
        return time.time() > expiry_time.timestamp() + 1

    async def hold_session():
        async with create_client(cluster, "library", ["a"], member_path):
            await asyncio.to_thread(wait_until, has_first_certificate_expired)
            ctypes.PyDLL(None).sleep(7)  # It holds the GIL, so only the subprocess can renew the lease.
            return await asyncio.to_thread(wait_until, lambda: (s := get_status(cluster)).session_count and s)

    monkeypatch.setattr("bodega.cluster.access.operator_file._SYNC_INTERVAL_SECONDS", 1)
    status = asyncio.run(hold_session())
    assert (status.session_count, status.timed_out_session_count, get_pids(cluster)) == (1, 0, pids)
    for tls in (load_credentials(member_path).tls, operator.read_config().operator_tls):
        assert certificates.read_expiry_time(tls) > expiry_time
    stop_cluster(cluster)
    run_command("up", cluster.path, "--detach")  # The certificates in node.toml have expired.
