import re

import pytest

import bodega


@pytest.mark.parametrize(
    "name", ["credentials", "state_directory", "text_field", "encoding", "tagging_worker_count", "settings"]
)
def test_argument_of_the_wrong_type_is_named(create_member, name):
    credentials, data = create_member("a", [])
    with pytest.raises(bodega.InputError, match=f"{name} has type dict"):
        bodega.Client(**{"credentials": credentials, "source": data, name: {}})


@pytest.mark.parametrize(
    ("pattern", "replacement", "expected_message"),
    [
        (r"shard_count = 2", "shard_count = 0", "shard_count=0"),
        (r'(0\.1):\d+"', r'\1"', "expected host:port"),
    ],
)
def test_wrongly_edited_credentials_are_refused(create_member, pattern, replacement, expected_message):
    credentials, data = create_member("a", [])
    credentials.write_text(re.sub(pattern, replacement, credentials.read_text()))
    with pytest.raises(bodega.InputError, match=expected_message):
        bodega.Client(credentials, data)
