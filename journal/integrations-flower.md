# Flower: who accepts an update

## Problem

In a Flower 1.42 deployment, a ClientApp process handles one message and exits, so nothing renews its lease until the strategy sees the reply, up to an
hour later. And `Strategy.start` holds the model in memory, so records marked done at `aggregate_train` are lost with the ServerApp.

## Options

Only the last was built.

| Option | Lease | Cost |
|---|---|---|
| A long-lived agent on each node renews; the strategy accepts | Outlives the process | A daemon to install and supervise, and a second protocol to reach it. |
| The mod hands its session to the ServerApp, which renews and accepts | Must survive from the reply until the round ends, and `send_and_receive` returns replies only then | The ledger would have to let one member act for another. The slowest node delays every acceptance. |
| A lease as long as a round | Needs no renewal | A dead node strands its claims for an hour. |
| The strategy aggregates in its own way and stores the result | Either of the above | Two models that can disagree, and a second exactly-once protocol between the ledger and the ServerApp. |
| **The mod claims, trains and submits within the message; the strategy reads the cluster's model** | Not needed afterwards | Chosen. |

The chosen design adds no state and no server feature. A reply is only a report: if it is late or lost, or the ServerApp crashes, the update is in the
model anyway. A test drops every reply of a round, restarts the strategy, and finds each record in the model once.

## What it gives up

- **Flower's aggregation.** The cluster's `mean` is asynchronous: it publishes as updates arrive and discounts stale ones, so a round's result is not
  FedAvg's. A strategy that overrides `aggregate_train` is refused rather than ignored, because a differential privacy wrapper that silently did
  nothing would be a leak.
- **A client per message.** Each one registers the node's cached tags again, which grows with the corpus. This was not measured at scale. If it
  matters, the agent of the first option would remove it without changing who accepts.
- A timeout for a node that waits on contested records was considered and dropped: a large corpus whose first records are done would hit it in every
  message, and never reach the others. The wait cannot deadlock, since a holder never waits for Flower while it has claims.

## Findings

- `ArrayRecord.to_numpy_ndarrays` relies on insertion order, and safetensors sorts by dtype and name, which puts `"10"` before `"2"`. Equal shapes
  would swap layers silently. The strategy sends the order of `initial_arrays` with each message.
- Subtracting the initial arrays from a reply broadcasts, which would turn a wrong shape into a valid update. Shapes are checked first.
