# K152: a forked ledger made an intact shard refuse all requests

**Found by** `test_fork_of_isolated_old_images_is_reported_and_moved_aside`, after an unrelated change of its schedule. The fork had ended, but the shard kept answering that it and the ledger hold data from different times.

**Cause.** A shard's leader that reaches the old branch's ledger is told that its history is lost, and keeps that verdict for its whole term.

**Fix.** A poll for events names the registry's topology version, and a ledger that lacks it refuses, as it does for [stores](k2-old-sole-voter-overwrites-majority.md). So the shard takes no events from that branch either.
That was not enough: a restored server can lead the later shard before it has the later topology. So a refused shard also keeps polling, and serves again once a ledger has its mark.

**Tests.** That one, and `test_forked_ledger_gives_no_verdict_on_a_shard_of_the_later_history`.

**Cost.** A field in `ReadEvents`. After a restore, a registry with a lost topology gets no events until the ledger has replaced that topology.
