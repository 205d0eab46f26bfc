import subprocess
import sys

SCRIPT = """
import asyncio, weakref
from bodega.node import garbage_collector

garbage_collector._YOUNG_INTERVAL_SECONDS = 0.001

class Cycle:
    def __init__(self):
        self.reference = self

async def wait_until_freed(reference):
    async with asyncio.timeout(60):
        while reference() is not None:
            await asyncio.sleep(0.001)

async def main():
    collector = asyncio.create_task(garbage_collector.run_garbage_collector())
    await asyncio.sleep(0)
    await wait_until_freed(weakref.ref(Cycle()))
    old_cycle = Cycle()
    reference = weakref.ref(old_cycle)
    await asyncio.sleep(0.1)
    del old_cycle
    other_objects = [[] for _ in range(500_000)]
    await wait_until_freed(reference)
    print("freed")

asyncio.run(main())
"""


def test_young_cycles_are_freed_soon_and_old_ones_when_the_heap_grows():
    result = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True, check=False)
    assert result.stdout == "freed\n", result.stderr
