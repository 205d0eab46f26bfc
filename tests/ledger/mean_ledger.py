"""The state machine and database of a `mean` run's ledger, without Raft."""

import asyncio
import math

import msgspec
import numpy as np

from bodega.ledger import commands
from bodega.ledger.live_state import Feed, LiveState
from bodega.ledger.settings import LedgerSettings
from bodega.ledger.state import LedgerState
from bodega.ledger.storage.database import LedgerDatabase
from bodega.ledger.weights.outlier_rule import OutlierRule
from bodega.ledger.weights.update_decider import UpdateDecider
from bodega.ledger.weights.weight_rule import choose_logged_count
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.backlog_reports import BacklogReport, SessionBacklog
from bodega.protocol.model.outliers import ModelNorms
from bodega.protocol.run.manifest import TensorSpec
from bodega.runtime.disk import Disk
from tests.ledger.released_ledgers import ELEMENT_COUNT, MANIFEST

SCHEMA = {"weight": TensorSpec("F32", [ELEMENT_COUNT - 1]), "count": TensorSpec("I64", [])}


def open_database(directory, disk=None, **settings):
    return LedgerDatabase(directory, disk or Disk(), LedgerSettings(cached_update_count=0, **settings))


class Ledger:
    """Member N has session N."""

    def __init__(self, directory):
        self.database = open_database(directory)
        self.live = asyncio.run(self.database.load_live_state()) or LiveState([Feed()])
        self.state = LedgerState(MANIFEST, ELEMENT_COUNT, self.live, self.database)
        self.update_ids = {}
        self.backlogs = {}
        self.start_leading()

    def start_leading(self, schema=SCHEMA, model_norm=0.0, mask_norm=0.0):
        norms = ModelNorms(math.hypot(model_norm, mask_norm), model_norm)
        rule = OutlierRule(self.state.updates.outliers, schema, norms)
        self.decider = UpdateDecider(self.state, lambda: rule, self.backlogs.get)

    def apply_command(self, command):
        return self.state.apply_command(self.live.applied_index + 1, command)

    def open_sessions(self, count, rule_version=5):
        self.apply_command(commands.TimelineCommand(1, rule_version))
        self.advance_time(0, [commands.Opening(number, "") for number in range(1, count + 1)])
        self.publish_model()

    def advance_time(self, seconds, lease_requests=()):
        unix_time = 1_000_000 + self.live.time_ms // 1000 + seconds
        self.apply_command(commands.TickCommand(seconds * 1000, list(lease_requests), {}, unix_time))

    def start_tasks(self, members, record_count=100):
        for member in members:
            self.update_ids[member] = str(number := self.live.applied_index)
            self.apply_command(commands.TaskCommand(member, member, str(number), record_count, number))

    def report_growth(self, member, record_count):
        record_count = choose_logged_count(self.live.weighting, member, record_count, has_grown=True)
        update_id, task_number = self.update_ids[member], self.live.applied_index
        self.apply_command(commands.TaskCommand(member, member, update_id, record_count, task_number))

    def report_progress(self, members, trained_count):
        for member in members:
            accepted_count = self.live.sessions[member].accepted_record_count
            self.backlogs[member] = SessionBacklog(BacklogReport(0, 0, trained_count, False), accepted_count)

    def create_acceptance(
        self, member, record_count=100, norm=1.0, base_version=0, session_id=None, **fields
    ):
        number = self.live.applied_index
        update_id = self.update_ids.pop(member, str(number))
        ranges = {0: np.array([number, number + 1], "<u4").tobytes()}
        return commands.AcceptCommand(
            session_id or member, member, update_id, base_version, record_count, b"", ranges, norm, **fields
        )

    def submit_update(self, *arguments, rebased_version=0, task_learning_rate=0.0, **fields):
        command = self.create_acceptance(*arguments, **fields)
        if self.live.rule_version >= 5:
            command = self.decider.decide_update(
                command, self.live.applied_index + 1, rebased_version, task_learning_rate
            )
        return self.apply_command(commands.decode_command(commands.encode_command(command)))

    def publish_model(self, update_count=None):
        version = self.live.model.version + 1 if self.live.model else 0
        model = ModelVersion(version, bytes(32), update_count or self.live.final_update_count)
        return self.apply_command(commands.PublishCommand(model))

    def list_updates(self):
        return self.database.read_updates(range(1, self.live.final_update_count + 1))

    def list_weights(self):
        return [update.weight for update in self.list_updates()]

    def list_released_weight_fields(self):
        """Releases up to 0.4.0 lack a weight's last field, `outer_step`, which must therefore be None."""
        rows = list(map(msgspec.structs.astuple, self.list_weights()))
        assert all(row[-1] is None for row in rows)
        return [row[:-1] for row in rows]

    def close(self):
        self.database.close()
