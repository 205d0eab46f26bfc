# K463, K466 and K474: what the next run starts with

**Found by** models testing access, upgrades and the runbooks. A ledger limit that a key node had ignored became that node's quota in the next run. On several machines, named operators saw no inherited member. Settings that were edited in `node.toml` reverted.

**Causes.** `init` merged the ledger's limits into `[settings.*]`, and only `bodega up` sent the roster. New nodes got the settings of `cluster.toml`.

**Fix.** The registries' `node.toml` has `initial_commands`: encoded ledger commands with the names, operators, tokens and limits. The first leader proposes them before the topology, so no request sees a ledger without them. They are existing commands of cluster version 5.

A member quota below two updates of the new model is dropped with a warning, and refused in a machines file. `key import-usage` copies the effective limits, including defaults and `ledger_may_raise_quota`.

A new node gets the settings of the node with its name, or else those on which the nodes with its roles agree (`cluster/node_settings.py`). A restore point records the nodes' settings, and `restore` prefers the files of `--previous-run` to them.

Reading the code showed two more gaps, which tests then reproduced. `init` took the ledger's settings and features from `cluster.toml`, which lacks a named operator's changes; it now reads the ledger or its stopped replicas (`cluster/ledger_settings.py`). A member that was added between `init` and the first start was missing from `initial_commands`; `member add` now rewrites them in the node directories that are still present.

K532, found by a model testing the servers: that copy skipped the quota check, so a next run with a larger model refused every update. A node's insufficient quota is now dropped with a warning too.

That fix read only the nodes on the directory's host. For any other, `init`, `restore`, `backup`, `node add` and `node replace` now send `GetNodeSettings` to its processes, which read their own file again, so an edit that awaits a restart counts too.
A gateway answers only for `gateway.toml`. A restore point keeps the last settings of a node that is silent. The expected failure hid the local directories of a cluster that had never started, which no fix could pass;
`tests/cluster/test_remote_node_settings.py` replaces it with running servers and a directory without `nodes/`. Its three tests failed before the change.

**What remains.** A node on another machine that is down, or has release 0.5.0, cannot be asked. It gets the settings of the backup or of its peers, and without the former a warning names it. A next run that 0.5.0 created keeps the inherited limits as node settings.

**Tests.** `tests/cluster/test_next_run_settings.py` and `test_replaced_runs.py`.

**Cost.** A registry's `node.toml` grows with the inherited roster. The first leader commits one entry per 512 members. Each of those commands sends one request per remote process, and all but `backup` wait up to 5 s for a silent one.
