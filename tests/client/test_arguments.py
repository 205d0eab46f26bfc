import pytest

import bodega


@pytest.mark.parametrize(
    "name", ["credentials", "state_directory", "text_field", "encoding", "tagging_worker_count", "settings"]
)
def test_argument_of_the_wrong_type_is_named(create_member, name):
    credentials, data = create_member("a", [])
    with pytest.raises(bodega.InputError, match=f"{name} has type dict"):
        bodega.Client(**{"credentials": credentials, "source": data, name: {}})
