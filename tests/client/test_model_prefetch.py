import asyncio

from bodega.protocol.ledger_messages import GetModelVersion
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario


def test_model_is_fetched_once_per_task_and_ahead_of_long_tasks():
    request_times = []

    async def train_four_tasks(cluster):
        cluster.clear_faults()
        await cluster.router.call_leader(GetModelVersion(wait_seconds=30.0))
        client = cluster.add_client(ClientProfile([f"text {index}" for index in range(48)], 12, 1, 1.0))
        create_runtime = client.create_runtime

        def create_observed_runtime(*arguments):
            runtime = create_runtime(*arguments)
            observe_call = runtime.observe_call

            def record_request(request):
                if isinstance(request, GetModelVersion):
                    request_times.append(cluster.scheduler.now)
                return observe_call(request)

            runtime.observe_call = record_request
            return runtime

        client.create_runtime = create_observed_runtime
        client.start()
        await asyncio.wait([client.main_task])

    assert run_scenario(train_four_tasks, 0, ClusterShape(node_count=1, shard_count=1)).failures == []
    assert [round(time - request_times[0]) for time in request_times] == [0, 12, 22, 34, 46]
