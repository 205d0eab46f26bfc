"""Sequences whose subscripts or elements are not those of a list of strings."""

import numpy as np
import pytest

from bodega.client.sources.sequence_source import Texts
from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError


class LabelledSeries:
    """Subscripts select by label, as in a pandas Series."""

    def __init__(self, values, labels):
        self.iloc, self._labels = np.array(values, object), np.array(labels)

    def __len__(self):
        return len(self.iloc)

    def __getitem__(self, label):
        return self.iloc[self._labels == label]


def test_a_series_is_read_by_position():
    texts, labels = ["a", "b", "c"], [0, 0, 1]
    assert list(iter_texts(Texts(LabelledSeries(texts, labels)))) == texts
    assert list(iter_texts(LabelledSeries([{"text": text} for text in texts], labels))) == texts


@pytest.mark.parametrize("elements", [np.array([["a"], ["b"]]), [{"text": "a"}], {0: "a"}])
def test_texts_takes_only_a_sequence_of_strings(elements):
    with pytest.raises(InputError, match="Texts takes"):
        list(iter_texts(Texts(elements)))
