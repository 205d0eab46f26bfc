"""Two spellings of one site must not count as two zones."""

import pytest

from bodega.cluster.planning.machines import Machine, MachinesFile, validate_zones
from bodega.protocol.errors import InputError
from bodega.runtime.config_file import read_config_file


def read_machines(path, zones):
    tables = (
        f'[[machines]]\nname = "m{i}"\nhost = "h{i}"\nzone = "{zone}"\n' for i, zone in enumerate(zones)
    )
    path.write_text("".join(tables), "utf-8")
    return read_config_file(path, MachinesFile).machines


@pytest.mark.parametrize(
    "zones",
    [("oslo", "OSLO"), ("oslo", "oslo "), ("eu-1", "eu_1"), ("eu1", "EU 1"), ("k\u00f6ln", "ko\u0308ln")],
)
def test_second_spelling_of_a_zone_is_refused(tmp_path, zones):
    with pytest.raises(InputError, match="only in case, spacing or punctuation"):
        read_machines(tmp_path / "machines.toml", zones)
    with pytest.raises(InputError, match="only in case, spacing or punctuation"):
        validate_zones([Machine("new", "host", zones[1])], {zones[0]})


def test_distinct_zones_and_existing_spellings_are_accepted(tmp_path):
    zones = ["", "eu-1a", "eu-1b", "eu-1a", "row-1-12", "row-11-2", "\u6771\u4eac", "\u5927\u962a"]
    assert [machine.zone for machine in read_machines(tmp_path / "machines.toml", zones)] == zones
    validate_zones([Machine("a", "host", "oslo"), Machine("b", "host", "Oslo")], {"oslo", "Oslo"})
