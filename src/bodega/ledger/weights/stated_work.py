"""Compares the work that members state, which the ledger cannot verify (journal/k38-stated-work.md)."""

from bodega.ledger.weights.weighting import WorkStatements

MAX_PLAUSIBLE_TOKENS = 2**18  # Per record. The replay of rule version 4 depends on this value.


def scale_other_statements(statements: WorkStatements, member_number: int, record_count: int) -> list[float]:
    """Return the other members' stated works. Those of fewer records are scaled up to `record_count`."""
    return [
        work * max(1.0, record_count / other_count)
        for number, (work, other_count) in statements.items()
        if number != member_number
    ]
