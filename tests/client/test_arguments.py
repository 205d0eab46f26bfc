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


@pytest.mark.parametrize(
    "name", ["max_claims_in_flight", "max_registrations_in_flight", "max_contested_record_count"]
)
def test_a_limit_that_allows_no_progress_is_refused(name):
    with pytest.raises(bodega.InputError, match=f"{name}=0"):
        bodega.ClientSettings(**{name: 0})


def test_texts_refuses_a_generator():
    with pytest.raises(bodega.InputError, match="got generator"):
        bodega.Texts(text for text in ["a"])
