"""The join phase of `bodega bench --scenario crowd` alone: production clients register and begin to train.

    python benchmarks/mass_join.py --server-cpus 0-8 --client-cpus 10-31

Every answer is checked.
"""

import asyncio
import json
import time
import tomllib

import click
import numpy as np

from bodega import ClientSettings
from bodega.bench.crowd import plan_workers
from bodega.bench.crowd_check import find_violations
from bodega.bench.crowd_clients import CrowdMember, CrowdWorker
from bodega.bench.options import BenchOptions, parse_cpu_list
from bodega.bench.testbed import start_testbed
from bodega.bench.workers import start_workers

POLL_SECONDS = 0.2


async def call_workers(workers, method):
    return await asyncio.gather(*(worker.call_method(method) for worker in workers))


async def measure_join(options, start_seconds):
    async with start_testbed(options, flush_when_idle=False) as testbed:
        configs = plan_workers(testbed, options, len(options.client_cpus), replace_killed=False)
        for config in configs:
            config.members[:] = [
                CrowdMember(
                    member.number, member.credentials, start_seconds * member.number / options.session_count
                )
                for member in config.members
            ]
        async with start_workers(CrowdWorker, configs, options.client_cpus) as workers:
            start_cpu_seconds, start_time = testbed.read_cpu_seconds(), time.monotonic()
            click.echo("the members start", err=True)
            await call_workers(workers, CrowdWorker.start_clients)
            await asyncio.sleep(start_seconds)
            while True:
                progress = await call_workers(workers, CrowdWorker.get_progress)
                if not any(part.registering_client_count for part in progress):
                    break
                await asyncio.sleep(POLL_SECONDS)
            seconds, cpu_seconds = time.monotonic() - start_time, testbed.read_cpu_seconds()
            logs = await call_workers(workers, CrowdWorker.stop_clients)
        violations = await find_violations(testbed, logs)
    million_tags = sum(part.registered_count for part in progress) / 1e6
    costs = {role.value: (cpu_seconds[role] - start_cpu_seconds[role]) / million_tags for role in cpu_seconds}
    return {
        "million_tags_per_second": million_tags / seconds,
        "seconds": seconds,
        "server_cpu_seconds_per_million": sum(costs.values()),
        "registry_cpu_seconds_per_million": costs["registry"],
        "gateway_cpu_seconds_per_million": costs["gateway"],
        "client_cpu_seconds_per_million": sum(part.cpu_seconds for part in progress) / million_tags,
        "first_batch_p99_seconds": np.percentile([s for log in logs for s in log.first_batch_seconds], 99),
        "violation_count": sum(violations.values()),
    }


@click.command(help=__doc__)
@click.option("--server-cpus", required=True, type=parse_cpu_list)
@click.option("--client-cpus", required=True, type=parse_cpu_list)
@click.option("--members", "session_count", default=4000)
@click.option("--records", "record_count", default=150_000, help="Of each member.")
@click.option("--shards", "shard_count", default=67)
@click.option("--request-tags", "request_tag_count", default=16_384, help="Lower it to imitate more shards.")
@click.option("--start-seconds", default=30.0, help="The members start within this time.")
@click.option("--set", "lines", multiple=True, metavar="SECTION.KEY=VALUE")
def main(start_seconds, request_tag_count, lines, **fields):
    client = ClientSettings(register_tag_count=request_tag_count)
    options = BenchOptions(client=client, settings=tomllib.loads("\n".join(lines)), **fields)
    results = asyncio.run(measure_join(options, start_seconds))
    print(json.dumps({name: round(value, 3) for name, value in results.items()}))
    if results["violation_count"]:
        raise click.ClickException("some answers were wrong")


if __name__ == "__main__":
    main()
