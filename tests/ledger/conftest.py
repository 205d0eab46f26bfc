import contextlib

import pytest

from tests.ledger.mean_ledger import Ledger


@pytest.fixture
def ledger(tmp_path):
    with contextlib.closing(Ledger(tmp_path)) as ledger:
        ledger.open_sessions(50)
        yield ledger
