import pytest

from bodega.index.manifest import IndexSettings
from bodega.protocol.config import convert_settings
from bodega.protocol.errors import InputError


@pytest.mark.parametrize(("name", "minimum"), [("merge_fan_in", 2), ("tier_base_entry_count", 1)])
def test_setting_that_makes_the_tier_search_endless_is_refused(name, minimum):
    assert getattr(convert_settings({name: minimum}, IndexSettings, "[settings.index]"), name) == minimum
    with pytest.raises(InputError, match=name):
        convert_settings({name: minimum - 1}, IndexSettings, "[settings.index]")
