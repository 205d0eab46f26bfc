# Monitoring from one place

## The problem

Each process served `/metrics` on loopback, so a central Prometheus reached none of a test cluster's 13 targets. The metrics must stay hidden
from members, whose certificates come from the same authority as the servers'.

## Options

Only the last one was built. The others were rejected on paper.

| Option | New open ports | Objection |
|---|---|---|
| Each process serves HTTPS with client certificates | One per process | A second implementation of roles, revocation and renewal. Prometheus sets the TLS server name per job, but each node's certificate has a name of its own that is not its host, so the configuration would change with every node. |
| The supervisor serves its node's processes | One per machine | The same, and `bodega up --detach` has no supervisor. |
| Gateways proxy the scrapes on their public port | None | Gateways face the members, and have no right to read a registry's status. A scrape through one gateway would lose all targets with that gateway's site. |
| An exporter beside Prometheus turns each scrape into `GetProcessStatus` | None | One more process to run. |

`/metrics` was already a function of `ProcessStatus`, except for memory and descriptors. Those are now an optional part of the reply. So the servers'
access rules are unchanged, no cluster version is needed, and servers of 0.4.0 stay monitored during an upgrade.

Each process is a target of its own, through Prometheus's HTTP service discovery. With one combined page, a silent process would delay every scrape
until its timeout, and `up` would say nothing about the processes. The exporter learns the topology from any process that answers, so it needs no quorum.

## The alerts

- **A missing exporter can leave no series.** Prometheus keeps the last targets when discovery fails, but has none after its own restart. The rule therefore also uses `absent`.
- **A trend misses a disk that is already full,** because the servers refuse work at 0.5 to 1 GiB and the free space then stays flat. A second rule has a fixed limit.
- **`predict_linear` extrapolates from two samples,** and for six hours after a node's removal. The rule requires a sample now and one from an hour ago.

`tests/cluster/test_alerts.py` evaluates all rules in each scenario, so it also shows that no other alert fires. `tests/cluster/test_exporter.py` checks
with a real Prometheus that every metric in the rules exists.

## A role that reads only metrics

The exporter first used a read-only operator's file, which can export every model version, on a machine that is rarely guarded like a model's. The role `metrics-operator` has five requests:
the scrape, the topology, a ping, its own renewal, and the run's description for `operator refresh`. It is left out of `EVERYONE`, so a new request is closed to it unless someone lists it.
Taking models away from the read-only role instead would have broken its documented `model export`. An existing file cannot be narrowed, since its certificate states the role, so the exporter asks for its replacement.
`tests/security/test_roles.py` sends every request from every role through the server's own check, and compares the four most limited roles with lists that are written apart from the declarations.
