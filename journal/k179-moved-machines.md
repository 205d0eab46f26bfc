# K179: moving all machines stranded members, `refresh` and tokens

A model testing the operator's tools replaced all servers with `node add` and `node remove`, after which `refresh` and `enroll` failed. Once the key node had moved too, a member that had trained through every change could not restart.

**Cause.** `refresh` and `enroll` asked only gateways, and a client kept the topology that it had learned only in memory.

**Fix.** Both commands ask a key service for the gateways, as training does; tokens now name key services. A client saves each newer topology in its state directory, and adds those addresses to its credentials' at the next start,
as does `refresh`. The saved version is not adopted, since a restored cluster may have a lower one. The credentials file is not rewritten, since it may be mounted read-only.

**Test.** `tests/cluster/test_moved_machines.py`. **Cost.** One small write per member and topology change. A token may send `GetTopology`, whose answer `DescribeRun` already gave it.

**Limit.** A member or token that reached no process between the first addition and the last removal has no address to try. The error and `node remove` name `member renew`.

The fix's tester found that a short run saved nothing, and that `Client.download_model` ignored the saved addresses. A client now asks for the topology when it opens, and that method reads them. Flower's strategy still needs refreshed credentials.
