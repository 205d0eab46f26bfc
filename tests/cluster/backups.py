"""Backs up and restores real clusters through the command line, with members that keep their caches."""

import asyncio
import json

from bodega.client.async_client import AsyncClient
from bodega.client.fake_training import run_fake_training
from tests.cluster.commands import run_command


def create_texts(start, stop):
    return [f"record {index}" for index in range(start, stop)]


def export_keys(cluster, directory):
    """Return the arguments that give the keys to `bodega restore`."""
    key_path, authority_path = (
        directory / f"{cluster.path.name}-{name}.toml" for name in ("key", "authority")
    )
    run_command("key", "export", cluster.path, "--output", key_path)
    run_command("key", "export-authority", cluster.path, "--output", authority_path)
    return ["--tag-key", key_path, "--authority", authority_path]


def back_up_cluster(cluster, backup_path, *arguments):
    return json.loads(
        run_command("backup", cluster.path, "--output", backup_path, "--json", *arguments).stdout
    )


class Member:
    def __init__(self, cluster, directory, name, texts):
        self._directory = directory / name
        self._directory.mkdir()
        self.credentials_path = self._directory / "member.toml"
        run_command("member", "add", cluster.path, name, "--output", self.credentials_path)
        self.append_texts(texts)

    def append_texts(self, texts):
        with (self._directory / "records.jsonl").open("a") as file:
            file.writelines(json.dumps({"text": text}) + "\n" for text in texts)

    def refresh_credentials(self, cluster=None):
        """With `cluster`, pass the address of one of its gateways."""
        arguments = (
            ["--address", cluster.read_topology().list_member_gateways()[0].address] if cluster else []
        )
        run_command("refresh", "--credentials", self.credentials_path, *arguments)

    def create_client(self):
        source = [self._directory / "records.jsonl"]
        return AsyncClient(self.credentials_path, source=source, state_directory=self._directory / "state")

    def train_records(self):
        async def run_client():
            async with self.create_client() as client:
                await run_fake_training(client, records_per_update=100)
            return client.get_statistics()

        return asyncio.run(run_client())
