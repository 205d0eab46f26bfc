import random

from bodega.simulation.deterministic.scheduler import ProcessLoop, Scheduler


def run_in_virtual_time(coroutine):
    scheduler = Scheduler(random.Random(0))
    task = ProcessLoop(scheduler, "test").create_task(coroutine)
    scheduler.run_until_done(task)
    assert not scheduler.failures
    return task.result()
