"""Serves the done tags of a range of updates to a backup."""

from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.run.backup_messages import DoneTagPage, ReadDoneTags
from bodega.protocol.shard_messages import WaitUntilSaved
from bodega.protocol.timeouts import POSITION_WAIT_SECONDS
from bodega.shard.leader import ShardLeader
from bodega.shard.storage import ShardStorage


async def read_done_tags(leader: ShardLeader, storage: ShardStorage, request: ReadDoneTags) -> DoneTagPage:
    ledger_position = request.ledger_position
    saved = await leader.wait_until_saved(
        WaitUntilSaved(request.shard, ledger_position, POSITION_WAIT_SECONDS)
    )
    if saved.ledger_position < ledger_position:
        raise RequestRefusedError(f"shard {request.shard} has not saved {ledger_position=} yet")
    update_numbers = range(request.after_update_number + 1, request.last_update_number + 1)
    entries, next_prefix = await storage.done.export_page(request.first_prefix, update_numbers)
    return DoneTagPage(entries, next_prefix, storage.state.progress.lost_tag_count)
