# Journal

One file per design decision: the problem, the options with their numbers, what failed, and why one was chosen. Figures here are
as measured at the time; [docs/performance/](../docs/performance/README.md) has the current ones.

## Goal and overall design

- [The main job and the number to optimize](main-job-and-target.md)
- [The crowd benchmark, and the runs of version 0.3.0](crowd-benchmark.md)
- [The whole job as the main benchmark](whole-job-benchmark.md)
- [Where a member's wall time goes in the main job](main-job-throughput.md)
- [A ledger and shards, not two-phase commit](ledger-and-shards.md)
- [Transport](transport.md)
- [Gateways](gateways.md)

## Consensus

- [The Raft log and the cost of an entry](raft-log.md)
- [Raft: our own implementation, and what its simulator found](raft-own-implementation.md)
- [The restart protocol for old and empty disks](raft-restart-protocol.md)
- [Raft's cost with many groups and small entries](raft-cost.md)
- [The ledger's history as segments](ledger-segments.md)
- [One feed per process](ledger-feed.md)
- [Renewals and openings that arrive late](late-renewals.md)

## Shards and the claim path

- [The shard: what is replicated, and what only the leader knows](shard-design.md)
- [The steady benchmark](claim-path-benchmark.md)
- [The claim path against its roofline](claim-path-roofline.md)
- [What the registry costs in the main job](registry-cost.md)
- [A common batch interval](batch-interval.md)
- [The cost of a registered tag](registration-cost.md)
- [Watching claims without repeating them](watched-claims.md)

## Index

- [Index: a billion tags through the protocol](index-at-size.md)
- [Index: reads that miss the page cache](index-cold-reads.md)
- [Index: where the CPU time went](index-cpu-cost.md)
- [Index: the layout of a run](index-layout.md)
- [The index beyond memory: fewer questions first](index-beyond-memory.md)
- [A cache of kernels that cannot go stale](kernel-cache.md)

## Tags

- [The tag cache](tag-cache.md)
- [Checking the key: test records against proofs](tag-key-check.md)
- [Tagging workers, failover, fair queuing and the quota](tag-pipeline.md)
- [The tag scheme](tag-scheme.md)
- [The X25519 OPRF, and a fault in crypto_mb](tag-x25519.md)
- [A generated SIMD kernel for the OPRF](oprf-kernel.md)
- [Five limbs in doubles, for CPUs without IFMA](oprf-doubles.md)
- [The OPRF with IFMA: a ladder, and why 3.3 is out of reach](oprf-roofline.md)
- [A quota that the key's operator can enforce](key-quota.md)
- [4,000 members at one key service](key-service-overload.md)
- [The order of registrations, and a gateway's word](registration-order.md)

## Client

- [How far ahead to claim, and how to wait](client-claims.md)
- [Keeping a lease alive in a process that may freeze](client-lease.md)
- [Shuffling without losing the locality of reads](client-shuffle.md)
- [Taking over records that nobody has asked for](takeover-of-unasked-records.md)
- [What an update covers](client-tasks.md)
- [500,000 records per second through the public API](client-throughput.md)
- [Unique records first](client-unique-first.md)
- [Record sources](record-sources.md)
- [What is one record](record-identity.md)
- [The client's cost per record, without the OPRF](client-record-cost.md)
- [What the README's loop waits for](trainer-round-trips.md)
- [Flower: who accepts an update](integrations-flower.md)
- [Proving the protocol page with a Node.js client](integrations-node-client.md)
- [When a record counts as trained in PyTorch and Trainer](integrations-pytorch.md)
- [What a training member sends](member-requests.md)
- [Keeping a task's training after a lost lease](task-recovery.md)
- [Declined records without a session per task](declined-records.md)
- [Exporting the model that the members trained](adapter-export.md)
- [Checking the run once per connection](run-check.md)
- [Overlapping transfers with training in the PyTorch loop](overlapped-transfers.md)

## Updates

- [The update store](update-store.md)
- [One upload, replicated by the stores](blob-replication.md)
- [Updates of real size](large-updates.md)
- [Aggregation](aggregation.md)
- [The `mean` rule](aggregation-rule.md)
- [Folding large models](aggregation-slices.md)
- [Refusing outliers instead of clipping them](outlier-refusal.md)
- [Weighting updates by work](weighting-by-work.md)
- [One bounded path for updates](update-path.md)
- [Fewer bytes per parameter](update-encodings.md)

## Scale

- [Protecting bystanders from races and join storms](scale-admission.md)
- [Claim latency with 4,000 clients](scale-latency.md)
- [The default lease](scale-lease-length.md)
- [From 3 to 24 machines](scale-out.md)
- [80 billion tags on separate machines](full-size-run.md)
- [The ledger's cost per update](ledger-throughput.md)
- [Why trainers waited](trainer-idle-time.md)
- [Failover and mass reconnection with 4,000 clients](scale-reconnection.md)
- [Surviving a mass join](overload.md)
- [Why the peak rate fell](peak-regression.md)
- [One view of health](failure-detection.md)
- [A warm successor, and the return of leadership](leader-warm-up.md)

## Operation

- [Placing and moving replicas](placement.md)
- [Local processes and the audit](operator-tools.md)
- [Enrolment, and credentials that outlive a run](enrolment.md)
- [Detecting a restored copy](restore-detection.md)
- [Command latency and first-use failures](command-latency.md)
- [Defaults that could give a wrong result](unsafe-defaults.md)
- [Soak test](soak.md)
- [Figures that `status` and the dashboard may state](status-figures.md)

## Verification

- [Simulating the whole system](simulation.md)
- [The independent check](independent-check.md)
- [Tests that can fail: safety scenarios, power-loss sweeps and the mutation run](mutation-run.md)
- [Review of the tagging code and the gateways](review-of-tagging-and-gateways.md)
