import pytest

from bodega.cluster.planning.settings import validate_settings
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError
from bodega.raft.settings import RaftSettings


def test_retired_setting_is_ignored_in_a_stored_configuration_and_refused_in_a_new_one():
    config = NodeConfig(
        1, "node", None, None, None, settings={"raft": {"batch_bytes": 1, "election_ticks": 20}}
    )
    assert config.get_settings("raft", RaftSettings).election_ticks == 20
    with pytest.raises(InputError, match="batch_bytes"):
        validate_settings(config)
    config.settings["raft"]["misspelt"] = 1
    with pytest.raises(InputError, match="misspelt"):
        config.get_settings("raft", RaftSettings)
