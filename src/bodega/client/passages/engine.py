"""The pipeline of a run of passages."""

import numpy as np
import numpy.typing as npt

from bodega.client.passages.backlog import PassageBacklog, PassageRegistrar
from bodega.client.passages.claimer import PassageClaimer
from bodega.client.passages.corpus import PassageCorpus
from bodega.client.pipeline.backlog import Backlog
from bodega.client.pipeline.engine import Engine
from bodega.client.pipeline.record_queue import BlockStore
from bodega.client.pipeline.registrar import Registrar
from bodega.client.training.record_filter import RecordFilter, match_records


class PassageEngine(Engine):
    _claimer_type = PassageClaimer
    corpus: PassageCorpus
    _last_verdict = (-1, False)  # A document's index, and whether `record_filter` keeps it.

    def _create_backlog(self, store: BlockStore) -> tuple[Backlog, Registrar]:
        generator, documents = self._router.runtime.random, self.corpus.documents
        backlog = PassageBacklog(self.manifest.shard_count, store, generator, self._states, documents)
        return backlog, PassageRegistrar(self._router, backlog, self.settings, self.history)

    async def _filter_records(self, record_filter: RecordFilter, indexes: range) -> npt.NDArray[np.bool_]:
        """The filter gets each whole document once, although `indexes` may end inside one."""
        documents = self.corpus.documents.find_documents(np.arange(indexes.start, indexes.stop))[0]
        first, last = int(documents[0]), int(documents[-1])
        known = [self._last_verdict[1]] if self._last_verdict[0] == first else []
        unknown = range(first + len(known), last + 1)
        is_kept = np.append(
            np.array(known, np.bool_), await match_records(self.corpus.read_documents, record_filter, unknown)
        )
        self._last_verdict = last, bool(is_kept[-1])
        return is_kept.take(documents - first)
