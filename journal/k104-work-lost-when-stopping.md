# K104: finished training was discarded when a client stopped

A model testing the client found three faults.

| Fault | Cause | Fix |
|---|---|---|
| After SIGTERM, `train` dropped its task if the key service was down. | It gave up after 5 s of any outage, even during a training step. | The time counts only while a download or submission is pending, and a stopping client ignores the key service. |
| Closing `AsyncClient` dropped a submission that had just been passed to `create_task`. | It had not started yet. | `close` lets it start. That alone failed for a trainer that never loads the model: its submission fetched one through a call that waits for the client to close. It now fetches directly. |
| `Client.stop()` let one more batch start. | It only scheduled the stop on the event loop. | It sets the flags on the caller's thread first. |

**Tests.** `tests/client/test_stopping.py`. **Cost.** None.
