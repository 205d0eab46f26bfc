# K81: partial partitions stopped uploads or aggregation

**Found by** a model checking histories, in three forms.

| Symptom | Cause | Fix |
|---|---|---|
| No update was accepted once a store restarted that reached the ledger's leader, but that the leader could not call. | The leader learned an incarnation only from its own `CheckBlob`, since a store's report may be delayed. | The answer to a report carries a random challenge. The next report echoes it, which proves that it is fresh. |
| In a split of two servers from three, members on a minority gateway renewed their leases and never uploaded. | Every gateway reported `no_route`, so nobody moved, and transfers use only the current gateway. | A member moves to the gateway that answers a ledger request which its own could not route. |
| One cut link between the aggregator and the leader stopped the model. | Only the shards' feed was relayed. | A follower relays the aggregator's requests when its leader is among the replicas that the aggregator finds failed. |

A store's first report to a new leader also voided a `CheckBlob` in flight, which cost the uploader a needless `conflict`. The leader now asks once more.

A store also refused uploads after 1 s without an answer from the ledger, which an election or a slow disk exceeds. After the loss of a zone that sent uploads
from live stores to dead ones. Two fault tests failed for that in 5 of 80 seeds, and in none with 3 s. The longer timeout is cheap now that the leader knows
each store's incarnation beforehand.

**Tests.** `tests/simulation/test_partial_partitions.py` and `tests/ledger/test_incarnations.py`.

**Cost.** A new request between servers, `RelayLedgerRequest`. A relayed call waits 0.25 s first. While a replica of the ledger is down, each waiting
aggregator asks another one four times a second.
