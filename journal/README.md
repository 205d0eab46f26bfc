# Journal

One file per design decision or bug: the problem, the options with their numbers, what failed, and why one was chosen. Figures here are
as measured at the time; [docs/performance/](../docs/performance/README.md) has the current ones.

## Goal and overall design

- [The main job and the number to optimize](main-job-and-target.md)
- [The third target, and where the time went in 0.6.0](third-target.md)
- [The first runs with 8 billion parameters](eight-billion.md)
- [The crowd benchmark, and the runs of version 0.3.0](crowd-benchmark.md)
- [The whole job as the main benchmark](whole-job-benchmark.md)
- [Where the main job's time goes, beside its limit](where-the-time-goes.md)
- [Where a member's wall time goes in the main job](main-job-throughput.md)
- [A ledger and shards, not two-phase commit](ledger-and-shards.md)
- [Transport](transport.md)
- [Gateways](gateways.md)
- [A DNS name is not resolved for binding](listen-addresses.md)
- [The model benchmark](model-benchmark.md)
- [Why three benchmarks were slower in 0.4.0 than in 0.3.0](regressions-of-0-4-0.md)

## Consensus

- [The Raft log and the cost of an entry](raft-log.md)
- [A torn block must not hold synced Raft frames](raft-torn-blocks.md)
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
- [The backlog after a failover](failover-backlog.md)
- [Winning back the mass join](mass-join-cost.md)
- [Why the peak rate decayed, and what `steady` costs](peak-decay.md)

## Index

- [Index: a billion tags through the protocol](index-at-size.md)
- [Index: reads that miss the page cache](index-cold-reads.md)
- [Index: where the CPU time went](index-cpu-cost.md)
- [Index: the layout of a run](index-layout.md)
- [The index beyond memory: fewer questions first](index-beyond-memory.md)
- [A cache of kernels that cannot go stale](kernel-cache.md)
- [The first day: sweeping the index for many registrations at once](registration-sweep.md)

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
- [The key operator approves who may tag](key-approvals.md)
- [4,000 members at one key service](key-service-overload.md)
- [The order of registrations, and a gateway's word](registration-order.md)

## Client

- [How far ahead to claim, and how to wait](client-claims.md)
- [Keeping a lease alive in a process that may freeze](client-lease.md)
- [Shuffling without losing the locality of reads](client-shuffle.md)
- [Taking over records that nobody has asked for](takeover-of-unasked-records.md)
- [Notices go to the holders of a freed tag](notices-to-holders.md)
- [Reading the holders of claimed tags before they expire](holder-cache.md)
- [One large join](large-join.md)
- [The goals for takeovers, waiting and joins](takeover-goals.md)
- [The default shard count, and its upper limit](shard-count.md)
- [What an update covers](client-tasks.md)
- [500,000 records per second through the public API](client-throughput.md)
- [Unique records first](client-unique-first.md)
- [Record sources](record-sources.md)
- [What is one record](record-identity.md)
- [Splitting documents into passages, and their identity](passage-identity.md)
- [Claiming passages, and keeping documents together](passage-claims.md)
- [Matching the passages of scans](scans.md)
- [Extracting the text of TEI, ALTO and EPUB](extraction.md)
- [The client's cost per record, without the OPRF](client-record-cost.md)
- [What the README's loop waits for](trainer-round-trips.md)
- [Flower: who accepts an update](integrations-flower.md)
- [Proving the protocol page with a Node.js client](integrations-node-client.md)
- [When a record counts as trained in PyTorch and Trainer](integrations-pytorch.md)
- [What a training member sends](member-requests.md)
- [Keeping a task's training after a lost lease](task-recovery.md)
- [Declined records without a session per task](declined-records.md)
- [Moving claims to the members that can train them](moving-claims.md)
- [A member's minimum update size](minimum-update-size.md)
- [Exporting the model that the members trained](adapter-export.md)
- [Checking the run once per connection](run-check.md)
- [Overlapping transfers with training in the PyTorch loop](overlapped-transfers.md)
- [Concatenated files](concatenated-files.md)
- [distilgpt2 through `train_model`, with a member and a server killed](distilgpt2-on-train-model.md)
- [Refusing a task whose training has diverged](diverged-tasks.md)
- [Plan the steps, instead of inferring what a loop has trained](step-planner.md)
- [An index of the queue by fingerprint](takeover-index.md)
- [Attempts replace the tracing of weights](task-attempts.md)
- [The Trainer and SFTTrainer on the planner](trainer-connector.md)
- [Starting a run from a Transformers checkpoint](transformers-checkpoints.md)
- [Stopping and sizing tasks in a batch queue](batch-queues.md)
- [What a task costs on the trainer's device](device-overhead.md)
- [Continuity replaces the search for checkpoints](continuity.md)
- [The connectors' overhead](connector-overhead.md)
- [Why `--trainer` has no supervisor process](supervised-trainer.md)
- [Batched checksums, an eager packing check and packed recipes](batched-checksums.md)
- [Lightning on the planner](lightning-connector.md)
- [Recipes: fine-tuning without code](recipes.md)
- [Members that shard their model](sharded-members.md)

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
- [Honest updates were refused as outliers](honest-norms.md)
- [Logging the decisions on weights and outliers](logged-decisions.md)
- [Plausible lies belong to the threat model](plausible-lies.md)
- [How model bytes cross the network](bulk-connections.md)
- [Downloads as differences](difference-downloads.md)
- [The registries' cost per update](fixed-cost-of-an-update.md)
- [Versions in an HTTP cache, without opening them to others](http-caches.md)
- [Exact weights only at checkpoints](model-checkpoints.md)
- [Two bits per parameter](rotated-blocks.md)
- [The store's disk path](store-disk-path.md)
- [When a model version is due](version-cadence.md)
- [Sampled uploads](sampled-uploads.md)
- [How a member keeps its model](member-model-storage.md)
- [A lone member's wait between tasks, and the export](lone-member-wait.md)
- [Weights that must not change](masked-blocks.md)
- [The cost of a model cycle in aggregators and members](aggregator-and-member-cost.md)
- [Writing a round's state once](round-state.md)
- [Slices with owners, and early folds](slice-owners.md)
- [Versions after the loss of a site](site-loss.md)
- [What an update costs a store](store-request-costs.md)
- [What a downloaded byte costs a store](send-cost.md)
- [Sending each byte of the model once](send-each-byte-once.md)
- [How much disk a store reserves for the next version](disk-reserve.md)
- [The logged outer step](outer-step.md)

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
- [Routing by observed progress](routing-by-progress.md)
- [Trials of a node](trials-of-a-node.md)
- [Folds before members' transfers](admission.md)
- [Claims past a slow registry](slow-registries.md)
- [A warm successor, and the return of leadership](leader-warm-up.md)
- [The rehearsal of the second target](rehearsal.md)
- [What servers spend on no record](idle-cost.md)

## Operation

- [Placing and moving replicas](placement.md)
- [Local processes and the audit](operator-tools.md)
- [Enrolment, and credentials that outlive a run](enrolment.md)
- [Detecting a restored copy](restore-detection.md)
- [One seal replaces the lineage of runs](seal.md)
- [Command latency and first-use failures](command-latency.md)
- [Defaults that could give a wrong result](unsafe-defaults.md)
- [Soak test](soak.md)
- [Figures that `status` and the dashboard may state](status-figures.md)
- [A backup that a run can continue from](backups.md)
- [The dashboard's time left](dashboard-time-left.md)
- [The dashboard shows measurements only](dashboard-without-estimates.md)
- [When a gateway is ready](gateway-readiness.md)
- [Revoking a name, and the ledger's list of members](member-names.md)
- [An explicit migration for the data of 0.3.0 and earlier](migration-of-released-data.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Serving no run below cluster version 5](oldest-served-version.md)
- [An edit of node.toml destroyed a run](run-parameters.md)
- [Changing the lease of a running cluster](run-settings.md)
- [Monitoring from one place](central-monitoring.md)
- [Curves, one schedule and a pause](curves-and-steering.md)
- [Accounting for a run, and ending it](report-and-finish.md)
- [Dense machines: budgets per process and per disk](dense-machines.md)
- [Exclusions](exclusions.md)
- [Growth over a month](growth.md)
- [Named operators, renewal and the replacement of keys](operator-credentials.md)
- [The re-replication timer survives elections](replacement-timer.md)
- [Attestations](attestations.md)

## Verification

- [Simulating the whole system](simulation.md)
- [The independent check](independent-check.md)
- [Tests that can fail: safety scenarios, power-loss sweeps and the mutation run](mutation-run.md)
- [Review of the tagging code and the gateways](review-of-tagging-and-gateways.md)
- [Release 0.5.0 beside 0.4.0, on the published benchmarks](comparison-with-0-4-0.md)
- [Checks of release 0.5.0](release-0-5-0.md)
- [Checks of release 0.6.0](release-0-6-0.md)
- [The test of kills during the finalization is slow under load](timeout-of-the-finalization-test.md)

## Bugs

- [K1: a transient read error made the stores delete every copy](k01-read-errors-delete-copies.md)
- [K2: one old image overwrote two intact disks](k2-old-sole-voter-overwrites-majority.md)
- [K3: old images formed a second cluster](k3-old-disks-form-second-cluster.md)
- [K4: the audit of a backup served the members](k04-audit-of-a-backup.md)
- [K5: stores that ran through a restore deleted later updates](k05-stores-run-through-restore.md)
- [K6: `node remove` lost retained versions on silent stores](k06-node-remove-loses-versions.md)
- [K7: a corrupted store was healthy right after its restart](k07-corrupt-store-is-healthy.md)
- [K8: a backlog or rejected uploads deleted the retained versions](k08-backlog-deletes-retained-versions.md)
- [K9: after healing, updates were accepted in one zone](k09-one-zone-after-healing.md)
- [K10: the runbook called an empty start safe](k10-empty-node-is-not-always-safe.md)
- [K11: `node remove` counted nodes that did not respond](k11-removal-without-successor.md)
- [K12: one failed sync on a majority stopped the group](k12-failed-sync-on-a-majority.md)
- [K13: a reused `update_id` was confirmed and dropped](k13-reused-update-id.md)
- [K14: an old image never rejoined after its peers were replaced](k14-old-disk-never-rejoins.md)
- [K15: a cold copy never served after replicas had moved](k15-restore-after-a-move-never-serves.md)
- [K16: An aggregator that ran through a restore published nothing more](k16-aggregator-after-restore.md)
- [K17: A damaged initial model became version 0](k17-damaged-initial-model.md)
- [K18: the documented backup could not replace or add a node](k18-backup-cannot-replace-nodes.md)
- [K19: `status` missed a lagging replica, and no spare replaced a failed disk](k19-lagging-replica-and-failed-disk.md)
- [K20: Retrying `train_task` submitted a zero delta](k20-retry-submits-zero-delta.md)
- [K21: Accelerate unscaled the gradients once per earlier task](k21-accelerate-old-optimizers.md)
- [K22: Records that a collator dropped were done](k22-collator-drops-records.md)
- [K23: A batch without a gradient counted as trained](k23-steps-without-gradient.md)
- [K24: Steps were credited to the wrong records](k24-steps-credited-to-wrong-records.md)
- [K25: `batch.mark_declined` took another batch's indexes](k25-declining-another-batch.md)
- [K26: an `async` record filter kept every record](k26-async-record-filter.md)
- [K27: A new client started without its member's last update](k27-task-without-own-update.md)
- [K28: Shares fell without a bound while the aggregator was down](k28-shares-during-an-outage.md)
- [K29: A slow version counted as a stall](k29-slow-version.md)
- [K30: The export of a model with checkpoint wrappers loaded without its blocks](k30-checkpoint-wrapper-names.md)
- [K31: Buffers were wrong in three ways](k31-wrong-buffers.md)
- [K32: Mixed precision, DDP and parameter groups ended after the first task](k32-trainer-state-across-tasks.md)
- [K33: a declined row hid its trainable duplicate](k33-duplicates-of-declined-rows.md)
- [K34: leases were shorter than their client believed](k34-backdated-leases.md)
- [K35: Classifiers' adapters loaded without an error and predicted wrongly](k35-classifier-adapters.md)
- [K36: A download lacked accepted updates](k36-download-from-deposed-leader.md)
- [K37: An update that listed the weights as buffers overwrote them](k37-weights-listed-as-buffers.md)
- [K38: One member's stated work or task size skewed the others' shares](k38-stated-work.md)
- [K39: A Flower node that declined many records never trained the rest](k39-flower-declined-records.md)
- [K40: LoRA on a mixture of experts, and `batch_rebalance`, could not finish a run](k40-runs-that-could-not-finish.md)
- [K41: Exports counted skipped updates as included](k41-skipped-updates-in-exports.md)
- [K42: A corpus that is one long task counted for little](k42-one-long-task.md)
- [K43: With fewer than four members, only the absolute limit applied](k43-outliers-among-few-members.md)
- [K44: Under DDP, a plain client per rank put every record into the model twice](k44-ddp-with-plain-clients.md)
- [K45: An overstated token count lifted the outlier limit](k45-tokens-lift-outlier-limit.md)
- [K46: An ignored generator, drifting constants and a wrapped mean](k46-buffer-names-drift-and-integers.md)
- [K47: A change to the frozen weights after the first task went unnoticed](k47-changed-frozen-weights.md)
- [K48: A table stored by columns was one record](k48-column-oriented-json.md)
- [K49: JSON-typed columns were tagged unparsed](k49-json-typed-columns.md)
- [K50: Unquoted rows were merged](k50-unquoted-rows-merged.md)
- [K51: Files were silently left out](k51-files-left-out.md)
- [K52: A corrupt compressed file was trained](k52-corrupt-gzip-trained.md)
- [K53: `lookup` called done records unclaimed](k53-lookup-misses-done-records.md)
- [K54: Appends trained half a line, ended the run or slowed it](k54-appends-during-a-run.md)
- [K55: A glob trained the test split](k55-glob-trains-test-split.md)
- [K56: Tables gave a record another tag](k56-csv-spellings-and-escapes.md)
- [K57: `Texts` of a pandas Series merged records](k57-texts-of-a-series.md)
- [K58: A byte-order mark of the other order passed](k58-opposite-byte-order-mark.md)
- [K59: A flipped bit in an Arrow file crashed the client](k59-corrupt-arrow-segfault.md)
- [K60: A dataset named `tmp...` and a repeated column were dropped](k60-dropped-dataset-and-column.md)
- [K61: Clients in one process each spent the quota](k61-clients-in-one-process.md)
- [K62: A complete run failed if its cache was gone](k62-cache-deleted-during-a-run.md)
- [K63: a revoked member got back in](k63-revocations-are-permanent.md)
- [K64: one member that asked for no credit starved the others](k64-requests-without-credit.md)
- [K65: fragmented ranges stalled every registry](k65-fragmented-ranges.md)
- [K66: claims of one tag each caused elections](k66-one-tag-claims.md)
- [K67: one member could take gigabytes of a server's memory](k67-memory-per-member.md)
- [K68: `refresh` moved credentials back to the previous run](k68-refresh-reverts-to-previous-run.md)
- [K69: a replaced key node lost its counts and limits (and K128)](k69-key-node-limits.md)
- [K70: an expired certificate kept working on an open connection](k70-certificate-expires-on-open-connection.md)
- [K71: concurrent requests passed the session quota](k71-concurrent-openings.md)
- [K72: claims revealed the source's order](k72-claim-order.md)
- [K73: No leader with one dead server and one slow disk](k73-late-votes.md)
- [K74: third copies took the space of the next version](k74-third-copies-block-aggregation.md)
- [K75: A bad sector on a leader blocked members or killed the process](k75-bad-sector-on-a-leader.md)
- [K76: `bodega train` exited or hung if its trainer used `multiprocessing`](k76-signals-of-forked-workers.md)
- [K77: one peer that failed authentication ended members and other nodes](k77-one-peer-fails-authentication.md)
- [K78: `status` reported an outage of a cluster that served](k78-status-on-a-busy-host.md)
- [K79: One full disk stopped all uploads](k79-log-for-a-full-follower.md)
- [K80: Equally slow disks caused election storms](k80-equally-slow-disks.md)
- [K81: partial partitions stopped uploads or aggregation](k81-partial-partitions.md)
- [K82: No takeover while a shard's leader could not reach the ledger](k82-shard-leader-without-ledger-route.md)
- [K83: Takeover missed 30 s after an overflow or a change of leader](k83-late-takeover.md)
- [K84: Takeover missed 30 s beside a busy trainer](k84-takeover-beside-the-trainer.md)
- [K85: A mass reconnection cost healthy leases](k85-mass-reconnection.md)
- [K86: A mass join on one core per server collapsed](k86-mass-join-on-one-core.md)
- [K87: one of three zones held the ledger's majority](k87-ledger-majority-in-one-zone.md)
- [K88: snapshots that shared a slow link started again and again](k88-snapshots-on-a-slow-link.md)
- [K89: a restart with a mark waited, and the override had no effect](k89-restart-waits-for-dead-voter.md)
- [K90: members hung at the gateway of a removed node](k90-gateway-of-removed-node.md)
- [K91: the runbook for a lost update deadlocked, and `node replace` hung](k91-lost-update-runbook.md)
- [K92: a task that was abandoned each time repeated for ever](k92-tasks-that-are-always-discarded.md)
- [K93: a lease was renewed after its client had called `exec`](k93-lease-after-exec.md)
- [K94: The client deadlocked with many blocking tasks, or in a submission's callback](k94-client-deadlocks.md)
- [K95: `WatchRecords` dropped claim ids if a shard was listed twice](k95-repeated-shard-in-a-watch.md)
- [K96: slow name lookups blocked all new connections](k96-name-lookups.md)
- [K97: the documented deployment failed with Debian's hosts file, and after `sudo key import-usage`](k97-documented-deployment.md)
- [K98: Behind a load balancer, members stayed on a cut-off gateway](k98-load-balancer.md)
- [K99: A slow link between a gateway and the servers stopped downloads and claims](k99-slow-server-link.md)
- [K100: A silently dropped connection went unnoticed](k100-dropped-connections.md)
- [K101: three of five servers had no copy of the newest version](k101-majority-without-a-copy.md)
- [K102: A restarted client missed a takeover](k102-takeover-after-restart.md)
- [K103: a damaged inode stopped a store, and `status` missed failing disks](k103-failing-disks.md)
- [K104: finished training was discarded when a client stopped](k104-work-lost-when-stopping.md)
- [K105: `status` hid expiring node certificates](k105-status-and-node-certificates.md)
- [K106: `audit` stopped a cluster that `up` had started, and `up` ignored added nodes](k106-audit-and-up.md)
- [K107: An overlap verdict changed after its session had ended](k107-overlap-verdict.md)
- [K108: A ledger clock that was briefly ahead locked out an enrolling member](k108-ledger-clock-ahead.md)
- [K109: A fragmented update outgrew its frame](k109-fragmented-update.md)
- [K110: The dashboard showed false figures](k110-dashboard-figures.md)
- [K111: Behind a slow proxy or on a lossy link, transfers started again and again](k111-restarted-transfers.md)
- [K112: `stop()` waited without end, and invalid settings hung](k112-stop-and-settings.md)
- [K113: an interrupted `enroll` could not be repeated](k113-interrupted-enrolment.md)
- [K114: A model export overwrote any file](k114-export-overwrites-any-file.md)
- [K115: Weights submitted as a delta doubled the model](k115-weights-as-delta.md)
- [K116: A backlog of lease requests stopped the ledger's leader](k116-oversized-tick.md)
- [K118: A rank of `DistributedClient` could abort at its exit](k118-rank-aborts-at-exit.md)
- [K119: the previous run's data replaced the next run](k119-previous-runs-data.md)
- [K120: A rolled-back source kept another release's records in the cache](k120-rolled-back-source.md)
- [K121: Gradients of a rejected task entered the next update](k121-gradients-survive-a-task.md)
- [K122: `task.mark_trained` made declined records done](k122-mark-overrides-decline.md)
- [K123: `iter_steps` and `train_task` trained withdrawn records](k123-withdrawn-records-in-datasets.md)
- [K124: A half-open TLS handshake hid a restarted server for 45 s](k124-half-open-handshake.md)
- [K125: `audit` of a running cluster passed with corrupted logs](k125-audit-of-running-logs.md)
- [K126: `audit` passed with every copy of an accepted update corrupted](k126-audit-of-pending-updates.md)
- [K127: the ledger accepted an update after its member's revocation](k127-acceptance-after-revocation.md)
- [K129: a process that ran through a restore missed a later revocation](k129-revocation-missed-after-restore.md)
- [K130: `member revoke` reported success without revoking anybody](k130-revoking-an-unlisted-member.md)
- [K131: one read-only node directory failed the operator's commands](k131-read-only-node-directory.md)
- [K132: The first update after an upgrade from 0.1.0 evicted the only earlier version](k132-version-before-upgrade.md)
- [K133: `key export` wrote a damaged key](k133-export-of-a-damaged-key.md)
- [K134: overlapping calls of `load_model` returned two versions](k134-concurrent-load-model.md)
- [K135: Another client's steps, or a late import, passed the guard for missing steps](k135-steps-of-other-clients.md)
- [K136: A float32 or timestamp column changed a record's tag](k136-typed-columns.md)
- [K137: Truncated files were read as complete](k137-truncated-files.md)
- [K138: Discovery read files that it must not](k138-discovery-reads-wrong-files.md)
- [K139: An undeclared buffer was replaced with its rounded download](k139-rounded-buffer.md)
- [K140: A survivor that lost its lease dropped its takeovers](k140-takeover-after-own-expiry.md)
- [K141: The Node.js client took over only after all of its other work](k141-node-client-takeover.md)
- [K142: SIGTERM to the process group hung `bodega train`](k142-group-sigterm-hangs-pool.md)
- [K143: Each distinct row of a declined text took a task](k143-declined-rows-take-a-task-each.md)
- [K144: A task that skipped `load_model` got a seventh of its share](k144-task-without-load-model.md)
- [K145: `train` ignored SIGTERM while every store was paused](k145-sigterm-during-a-download.md)
- [K146 and K147: two failing simulator seeds](k146-failing-simulator-seeds.md)
- [K147: a process that had lost its run markers refused to start](k147-lost-run-markers.md)
- [K148: a leader that could not commit blocked a healthy majority](k148-leader-that-cannot-commit.md)
- [K149: A server with a hung disk applied no further revocation](k149-hung-disk-stops-revocations.md)
- [K150: the ledger's digest failed with an internal error during a snapshot](k150-digest-outlives-a-snapshot.md)
- [K151: a replica waited for ever if its disk could not hold its state and a snapshot](k151-snapshot-needs-two-copies.md)
- [K152: a forked ledger made an intact shard refuse all requests](k152-forked-ledger-stops-a-shard.md)
- [K155: Documented ways to leave out an item raised TypeError or KeyError](k155-items-left-out-crash.md)
- [K156: `iter_steps` kept the optimizers of finished tasks](k156-optimizers-in-reference-cycles.md)
- [K157: Editing weights through `load_state_dict` is refused (open)](k157-edit-through-load-state-dict.md)
- [K160: The task after an outage started from the version before it](k160-prefetch-before-an-outage.md)
- [K161: After an upgrade, the old clients' tasks halved every share](k161-tasks-before-an-upgrade.md)
- [K162: A delayed `OpenSession` counted as a lost lease](k162-late-opening.md)
- [K163: Distinct model polls cost the leader quadratic time](k163-distinct-model-polls.md)
- [K164: Integer tensors had no outlier limit](k164-integer-outliers.md)
- [K165: losing the tag cache costs quota](k165-tag-cache-and-quota.md)
- [K166: the previous run's server certificates were valid in the next](k166-previous-runs-certificates.md)
- [K167: a client without ALPN was served by another run](k167-client-without-alpn.md)
- [K168: members that an old `members.toml` lacks](k168-unlisted-members.md)
- [K169: a token's connections counted against its member](k169-token-connections.md)
- [K170: A full default executor blocked connections through a proxy](k170-proxy-lookup.md)
- [K171: The Node.js example exited after an outage of 120 s](k171-node-example-outage.md)
- [K172: A large request on a slow link never met its total timeout](k172-large-request-timeout.md)
- [K175: `status` exited with 0 while failing disks blocked every upload](k175-status-with-failing-stores.md)
- [K176: A page of model versions outgrew a frame](k176-version-list-outgrows-a-frame.md)
- [K177: BatchNorm's statistics kept the batches of a skipped step](k177-statistics-keep-skipped-batches.md)
- [K178: the next run waited for a server that a spare had replaced](k178-next-run-waits-for-a-replaced-server.md)
- [K179: moving all machines stranded members, `refresh` and tokens](k179-moved-machines.md)
- [K180: `is_complete` was briefly true](k180-briefly-complete.md)
- [K181: Starved registries lost leaderships to each other](k181-elections-on-starved-registries.md)
- [K183: a store whose reads hung stopped the members that uploaded to it](k183-hung-reads-on-one-store.md)
- [K184: `audit` converted a backup of the previous release](k184-audit-converts-a-backup.md)
- [K185: `node add` blocked while a server was dead](k185-node-add-with-a-dead-server.md)
- [K186: `audit` checked a fresh update in memory instead of on disk](k186-audit-of-a-cached-update.md)
- [K187: Updates waited over 22 s after zone cuts](k187-long-waits-after-zone-cuts.md)
- [K188: `member revoke --credentials` could revoke another member](k188-unverified-certificate-revoked.md)
- [K189: a move put two of three voters on one server](k189-voter-majority-in-one-failure-domain.md)
- [K190: `dispatch_batches` trained packed records several times](k190-dispatcher-truncates-indexes.md)
- [K191: Two adapters that cannot be loaded again were accepted](k191-adapters-that-cannot-be-loaded.md)
- [K192: Flower's strategy did not follow replaced machines](k192-flower-strategy-keeps-old-addresses.md)
- [K193: `iter_steps` could not take a `batch_sampler`](k193-batch-sampler-conflicts-with-batch-size.md)
- [K194: A filtered item was done if its tokens occurred elsewhere in the batch](k194-filtered-item-matches-other-tokens.md)
- [K195: With five servers on one disk, updates took the room for the next version](k195-three-copies-on-one-disk.md)
- [K196: One full disk kept `audit` from comparing the other replicas](k196-audit-with-a-stalled-replica.md)
- [K197: The ledger's summary exceeded a frame](k197-summary-exceeds-a-frame.md)
- [K198: An aggregator on a slow link stayed active beside a healthy one](k198-slow-aggregator-stays-active.md)
- [K200: Backoff multiplied a majority's disk errors](k200-backoff-after-read-errors.md)
- [K201: A log fetch on a slow link repeated its data](k201-repeated-log-fetch.md)
- [K202: A majority with malformed databases could hardly be recovered by force](k202-malformed-majority.md)
- [K203: A server's hedged calls never got past the first follower](k203-hedges-stop-at-a-redirect.md)
- [K205: A rewritten `text-file` was skipped](k205-rewritten-text-file.md)
- [K206: `taken_over_record_count` can be too high](k206-takeover-count.md)
- [K207: Dead standby connections could lock a member out](k207-dead-standbys-behind-proxy.md)
- [K208: The Node.js example retried a foreign certificate for ever](k208-node-client-foreign-certificate.md)
- [K209: In a race for hot tags, a takeover waited behind the client's own claims](k209-takeover-behind-recheck.md)
- [K212: after a growth to three zones, every copy of the model stayed in the first](k212-copies-stay-in-one-zone.md)
- [K213: the dashboard showed an outage on a busy host](k213-dashboard-false-outage.md)
- [K214: `touch` on a large source delayed takeovers by minutes](k214-changed-file-blocks-takeover.md)
- [K215: a sequence was read by two threads at once](k215-sequence-read-by-two-threads.md)
- [K216: a proxy's response in two segments blocked every connection](k216-split-proxy-response.md)
- [K217: rows that were valid in Parquet were invalid in its Dataset](k217-dataset-rejects-valid-rows.md)
- [K218: `status` was healthy before added stores had their copies](k218-healthy-before-added-stores-have-copies.md)
- [K219: a leader with a majority but too few stores blocks updates](k219-leader-without-store-quorum.md)
- [K220: a gateway that ran through a restore ignored the new leaders](k220-gateway-ignores-restored-leaders.md)
- [K221: `status` printed "healthy" while a partition blocked every upload](k221-status-hides-partitions.md)
- [K222: one machine that missed the upgrade ended upgraded members](k222-one-server-of-another-release.md)
- [K223: the advice of a failed `member revoke` revoked the member's new credentials](k223-repeated-revocation.md)
- [K224: a process that was cut off from the ledger's leader missed revocations](k224-revocations-behind-a-cut-link.md)
- [K225: `/readyz` and `status` ignored disks that accept no writes](k225-full-disks-reported-as-serving.md)
- [K229: three wrong reports of `status`](k229-three-wrong-reports-of-status.md)
- [K230: a server that had missed a restore replaced the restored history](k230-abandoned-history-replaces-restore.md)
- [K231: an empty replica revived an abandoned history](k231-empty-replica-joins-abandoned-history.md)
- [K232: Chunks that were queued for a hung store timed out in turn](k232-queued-chunks-time-out-in-turn.md)
- [K233: A store whose reads hung reported no defect](k233-hung-reads-unreported.md)
- [K234: `model export` blamed a serving ledger for a stalled aggregator](k234-export-blames-ledger.md)
- [K235: `enroll` advised a token that `member invite` refused](k235-advice-for-an-old-token.md)
- [K236: the log blamed the lease for a rejected update](k236-wrong-reason-for-a-closed-session.md)
- [K237: `submit` denied an accepted update once the client had closed](k237-verdict-after-close.md)
- [K238: an old record index that was copied over the open one gave wrong texts](k238-overwritten-record-index.md)
- [K239: a SOCKS4 proxy's refusal was retried for ever](k239-socks4-refusal.md)
- [K240: A correct copy of the model was refused](k240-refused-copy.md)
- [K241: Marks were lost after a baseline evaluation](k241-marks-after-baseline-evaluation.md)
- [K245: An item whose tokens were all masked was trained twice](k245-fully-masked-item-is-trained-twice.md)
- [K250: the operator's commands trusted a forked ledger](k250-commands-trust-a-forked-ledger.md)
- [K251: one shard's overflow lookup delayed the other shards' takeovers](k251-overflow-lookup-delays-other-shards.md)
- [K252: one hung read blocked the loads of a process's other shards](k252-hung-read-blocks-leader-loads.md)
- [K255: the audit of a backup forked it](k255-audit-forks-a-backup.md)
- [K256: Release 0.3.0 wrote to the logs of a later release](k256-earlier-release-writes-to-new-logs.md)
- [K257: One disk from an audited backup erased committed entries at the upgrade](k257-started-backup-at-the-upgrade.md)
- [K258: very slow syncs left `bodega_disk_sync_seconds` healthy](k258-very-slow-syncs.md)
- [K259: Ctrl-C between two batches had one trained twice](k259-interrupt-between-batches.md)
- [K260: Ctrl-C inside the account of steps leaves it unusable](k260-interrupted-step-account.md)
- [K261: a deleted `client.lock` keeps other clients out](k261-deleted-lock-file.md)
- [K262: `member revoke` succeeded in a stopped copy while another copy served](k262-revocation-in-a-stopped-copy.md)
- [K263: `audit` passed a backup that lacked a store](k263-audit-misses-an-empty-store.md)
- [K264: a second disk error just after a repair deleted acknowledged entries](k264-second-disk-error-after-recovery.md)
- [K265: `node remove` could leave active stores in one of three zones](k265-removal-leaves-one-active-zone.md)
- [K266: a correct upgrade waits for a server that is down](k266-upgrade-waits-for-the-third-server.md)
- [K267: the checker counted a learner as a voter](k267-learner-counted-as-voter.md)
- [K300: a member's own loop discarded steps, and their records were done](k300-rollback-in-own-loops.md)
- [K310: After a hedge, a server retried without a backoff](k310-retries-without-backoff.md)
- [K336: the simulator's history lacked duplicated claims](k336-duplicated-forwarded-claim.md)
- [K401: a read-only mount was taken for damage](k401-read-only-mount.md)
- [K402: a damaged snapshot replaced intact state](k402-unverified-snapshot.md)
- [K403: a newer Python took an unreadable log for an empty one](k403-suppressed-file-errors.md)
- [K404: `node remove` finished without the round state](k404-removal-skips-round-state.md)
- [K405: a large acceptance stopped every registry](k405-large-acceptance.md)
- [K406: first copies left no room for second copies](k406-first-copies-deadlock.md)
- [K407: uploads stayed queued at a hung disk](k407-uploads-queued-at-hung-disk.md)
- [K408: a late request overrode a later command](k408-late-changes.md)
- [K409: one member could overload the ledger](k409-one-member-overloads-ledger.md)
- [K410: each renewal scanned all revocation ids](k410-revocation-scan.md)
- [K411: many excluding members delayed the start](k411-many-excluders.md)
- [K412: a repeated opening overstated its lease](k412-repeated-opening.md)
- [K413: a follower gave up intact data, and then waited for a dead peer](k413-snapshot-space-with-dead-peer.md)
- [K414: nothing read an idle shard's checkpoint](k414-unread-shard-checkpoint.md)
- [K415: direct reads used up the kernel's AIO contexts](k415-aio-contexts.md)
- [K416: SQLite 3.26 could not export the ledger](k416-old-sqlite-export.md)
- [K417: a shard stayed paused after `resume`](k417-shard-stays-paused.md)
- [K418: an aggregator could not parse its own state](k418-large-state-header.md)
- [K419: the second upgraded registry waited after a restart](k419-second-upgraded-registry.md)
- [K420: two disk errors ended the process at every start](k420-disk-errors-end-process.md)
- [K421: refused uploads stayed in memory](k421-refused-uploads-in-memory.md)
- [K422: pending updates exceeded `max_pending_bytes`](k422-pending-bytes.md)
- [K423: `merge_fan_in = 1` hung the registries](k423-merge-settings.md)
- [K424: after a short task, one member got nearly a whole round](k424-shares-after-a-short-task.md)
- [K425: a recipe pinned an empty tokenizer](k425-empty-tokenizer.md)
- [K426: chats were done although the template omitted their text](k426-omitted-messages.md)
- [K427: a recipe trained other values than it tagged](k427-trained-values.md)
- [K428: other or swapped fields trained records again](k428-other-fields.md)
- [K429: one record with a NaN loss drove the FP16 loss scale to underflow](k429-minimum-loss-scale.md)
- [K430: a callback restored weights through `.data`, and the discarded records were done](k430-rollback-in-connectors.md)
- [K431: ranks that planned from different inputs trained a record twice](k431-one-plan-for-all-ranks.md)
- [K432: a recipe accepted an encoder or BART](k432-noncausal-models.md)
- [K433: SFTTrainer trained only the first 1,024 tokens of a done record](k433-split-long-examples.md)
- [K434: a second attempt got the rows that `split_row` had changed](k434-copy-rows-for-split-row.md)
- [K435: with `schedule_free_radam`, each task's first four steps trained nothing](k435-schedule-free-optimizers.md)
- [K436: a recipe's task of one record could double the held-out loss](k436-task-of-one-record.md)
- [K437: `train_model` weighted a classifier's batches by their input length](k437-labels-of-any-shape.md)
- [K438: packed records attended to each other](k438-packed-items.md)
- [K439: with FSDP2, an evaluation in `training_context` left the root's parameters untrained](k439-reshard-before-create-optimizer.md)
- [K440: another `lora_alpha` was accepted if a module contained the PEFT model](k440-inner-adapters.md)
- [K441: prompts entered the loss](k441-prompts-in-loss.md)
- [K442: a recipe dropped `chat_template_kwargs`, and does not tag `tools`](k442-template-arguments.md)
- [K443: an export kept another model's configuration](k443-stale-configuration.md)
- [K444: an undeclared constant buffer arrived with noise](k444-noisy-constant-buffer.md)
- [K445: the loss of a few records could confirm a guessed text](k445-loss-of-few-records.md)
- [K446: a small first update was overweighted, and a restarted member underweighted](k446-small-first-update.md)
- [K447: unaveraged weights of a long task, and a start without a pending update](k447-long-and-pending-updates.md)
- [K448: with `max_steps`, the warmup outlasted every task](k448-warmup-within-task.md)
- [K449: a boolean tensor crashed every PyTorch submission](k449-boolean-tensors.md)
- [K450: `fit_task` crashed if `val_check_interval` was a duration](k450-timed-validation.md)
- [K451: on several ranks, views exhausted memory and a filler made the weights NaN](k451-views-and-fillers.md)
- [K452: three kinds of model were refused only after the run or a task had begun](k452-late-refusals.md)
- [K453: a second loop with one optimizer, and Flower's clipping mod, were refused](k453-second-loop-and-clipping-mod.md)
- [K454, K468: restores disagreed on which run came last](k454-which-run-came-last.md)
- [K455: an unreadable ledger counted as one without exclusions](k455-unknown-policies.md)
- [K456: a stopped cluster was read from the wrong replicas](k456-stopped-cluster-voters.md)
- [K457: the wait for repeated exclusions ended at a count](k457-wait-ends-at-count.md)
- [K458: a revocation during a restore was lost](k458-revocation-during-a-restore.md)
- [K459: a retired setting made every backup unrestorable](k459-retired-setting.md)
- [K460: a replaced cluster accepted exclusions again](k460-replaced-cluster-accepts-exclusions.md)
- [K461: revoked operators and keys were admitted again](k461-revoked-keys-return.md)
- [K462: an upload of a leaked key was accepted after `reissue` had returned](k462-revoked-key-in-flight.md)
- [K463, K466 and K474: what the next run starts with](k463-next-run-settings.md)
- [K464: a key node with an empty `data/` counted from zero](k464-lost-key-counts.md)
- [K465: a read-only operator could set the healing timers](k465-healing-timers.md)
- [K467, K472, K477, K505 and K506: commands trusted their files over the ledger](k472-stale-files.md)
- [K469: a restore forgot a skipped update](k469-restore-forgets-skipped-update.md)
- [K470, K478, K479: downloads that lost their version](k478-version-holds.md)
- [K471, K475: a full, absent or silent destination of a backup](k471-full-backup-volume.md)
- [K473: after a lift, a client of 0.4.0 finished without the lifted records](k473-lift-and-earlier-clients.md)
- [K476: four faults in uses of `restore`](k476-valid-restores-fail.md)
- [K480: a malformed record cancelled the upload of a trained task](k480-source-error-cancels-upload.md)
- [K481: one signal discarded the running task](k481-one-signal-discards-task.md)
- [K482: a stop did not end three waits](k482-stop-ends-every-wait.md)
- [K483: steps that hold the GIL delayed takeovers, deadlines and pauses](k483-steps-that-hold-the-gil.md)
- [K484: a member in its last task did not learn of replaced machines](k484-topology-in-renewals.md)
- [K485: under a claim quota, a failed recovery held claims for ever](k485-claim-quota-after-recovery.md)
- [K486: a revoked decline stayed in force after a lost lease](k486-revoked-decline.md)
- [K487: later tasks trained records that had been excluded](k487-excluded-claims.md)
- [K488: a full or deleted state directory ended the running task](k488-failing-state-directory.md)
- [K489: concurrent jobs on a slow link tagged records twice](k489-slow-peers-and-quota.md)
- [K490: a fork during the start, and a project's `types.py`](k490-forks-and-shadowed-modules.md)
- [K491: conversations in a CSV file were trained as their source text](k491-conversations-in-a-table.md)
- [K492: a repository's held-out split and undeclared files were trained](k492-dataset-repositories.md)
- [K493: a leading U+FEFF gave a text another tag in a table's first column](k493-leading-mark.md)
- [K494: JSON Lines were trained as raw text](k494-json-lines-as-text.md)
- [K495: one conversation per line was cut into messages](k495-conversation-per-line.md)
- [K496: a table with a zero-filled range was trained](k496-zero-filled-table.md)
- [K497: ordinary tables were refused](k497-ordinary-tables.md)
- [K498: a concatenated names file put a byte-order mark into a name](k498-names-file.md)
- [K499: `audit` reported healthy ledger replicas as divergent](k499-digest-of-later-entries.md)
- [K500: `check-stop` approved the stop of the stores with the only model](k500-stop-of-retiring-stores.md)
- [K501: `status` advised replacing healthy machines](k501-expired-operator-file.md)
- [K502: `down` killed unrelated processes](k502-pids-of-a-container.md)
- [K503: the dashboard's time left was wrong severalfold](k503-time-left-as-a-range.md)
- [K504: the dashboard flattened curves, and showed old values as current](k504-dashboard-curves.md)
- [K507: `lookup --attestation` called an absent record unlisted](k507-absent-record-unlisted.md)
- [K508: a follower that was cut off raised `BodegaAggregatorLate`](k508-lag-of-a-follower.md)
- [K509: the advised `--encoding` garbled the UTF-8 files of a source](k509-utf8-under-a-legacy-encoding.md)
- [K510: a VARIANT column was trained as its encoding](k510-parquet-variant.md)
- [K511: a restore trusted a rolled-back cluster](k511-rolled-back-cluster-is-trusted.md)
- [K512: a bad sector in `format` kept a store from loading](k512-unreadable-format-file.md)
- [K513: a process could not start on a full disk](k513-start-on-full-disk.md)
- [K514: a fast member is underweighted beside time-limited ones](k514-shares-beside-time-limits.md)
- [K515: an audit's copy accepted a revocation](k515-revocation-in-an-audit-copy.md)
- [K516: a second identity field took the text out of TRL's loss](k516-second-field-masks-text.md)
- [K517: packet loss can delay an update by over 3 s](k517-packet-loss-tail.md)
- [K518: `train_task` changed a chat's values before TRL rendered it](k518-values-changed-for-trl.md)
- [K519: a chat was done without its numeric content](k519-numeric-content.md)
- [K520: TRL failed if only some rows had `chat_template_kwargs`](k520-optional-template-arguments.md)
- [K521: JSON with a zero-filled block was trained](k521-zero-filled-json.md)
- [K523: an interrupted move of a replica's data left it waiting for the override](k523-interrupted-quarantine.md)
- [K524: a volume's `lost+found` kept `bodega up` from starting](k524-lost-and-found.md)
- [K525: one server's failed disk blocked the operator's commands](k525-failed-disk-blocks-commands.md)
- [K528: an exclusion of serialized chats blocked nothing](k528-exclusion-of-serialized-chats.md)
- [K529: a chat's template variables were tagged differently in each format](k529-template-variables-by-format.md)
- [K530: a repeated exclusion list missed its chats in the next run](k530-repeated-list-misses-chats.md)
- [K531: a new key node ignored the ledger's quota](k531-new-key-node-ignores-ledger-quota.md)
- [K546: a member's duplicates counted as distinct registered records](k546-duplicates-in-registered-count.md)
- [K560: interrupted loops left their finalizers behind](k560-interrupted-loops-leave-finalizers.md)
- [K570: one failed data disk kept `up` from starting the cluster](k570-failed-disk-blocks-up.md)
- [K571: one member's enrolments kept the ledger in elections](k571-enrolment-overload.md)
- [K572: a late `node drain --cancel` ended a later drain](k572-late-drain-cancel.md)
- [K573: the next run of an unfinalized run was not recorded](k573-next-run-of-unfinalized-run.md)
- [K574: a misspelled setting made every restore point unrestorable](k574-misspelled-setting-in-backup.md)
- [K575: `node remove` succeeded in an audit's copy](k575-audit-copy-accepts-node-removal.md)
- [K576: a scheduled backup read an audit's copy](k576-backup-of-audit-copy.md)
- [K577: release 0.5.0 started a replaced run unsuspended](k577-suspension-under-0-5-0.md)
- [K578: a new node lacked a named operator's quota and revocations](k578-new-node-lacks-named-operators-changes.md)
- [K579: an inherited member quota refused the next run](k579-inherited-quota-refuses-next-run.md)
- [K580: a backup that was killed before it pruned blocked all later ones](k580-backup-killed-before-pruning.md)
- [K581: a chat was done without an answer that precedes a reasoning tag](k581-answer-before-reasoning-tag.md)
- [K582: a tool call was done without its arguments](k582-tool-arguments.md)
- [K583: chats from `Dataset.to_csv` were trained as raw JSON, and a second time](k583-string-in-the-field-messages.md)
- [K584: `exclude` reported chats as excluded that were then trained](k584-queries-of-untrainable-forms.md)
- [K585: a Dataset behind `random_split` got other tags](k585-dataset-behind-a-wrapper.md)
- [K586: a load after a skipped fused step made a correct loop fail](k586-load-after-skipped-step.md)
- [K587: one signal ended a subprocess that the trainer's module had started](k587-subprocess-of-an-import.md)
- [K588: Ctrl-C under `tee` discarded the task of a trainer whose workers print](k588-worker-writes-to-broken-pipe.md)
- [K589: a directory of links trained a held-out split](k589-links-within-a-source.md)
- [K590: packed records attended to each other without `use_cache=False`](k590-packed-items-with-cache.md)
- [K591: uploads stayed at a hung disk beside a drained store](k591-uploads-stay-beside-a-drained-store.md)
- [K592: a scheduler with the interval "epoch" never advanced in `fit_task`](k592-epoch-scheduler.md)
- [K593: a write to a single frozen value through `.data` is not noticed](k593-frozen-value-through-data.md)
- [K594: `SyncBatchNorm` counts a filler](k594-synchronized-filler.md)
- [K595: `status` advised `node replace` during an audit](k595-status-during-an-audit.md)
- [K597: an export that renames tensors fails the verification of its own version](k597-verification-of-renamed-tensors.md)
- [K600: a warning after the terminal had closed discarded the task](k600-unwritable-log.md)
- [K601: a new key node served a member that a named operator had revoked](k601-new-key-node-admits-revoked-member.md)
- [K602: an abandoned run's lift removed the exclusions of a lost, resumed run](k602-lift-of-abandoned-run.md)
- [K603: a read-only directory with an expired certificate reported lost machines](k603-expired-read-only-directory.md)
- [K610: a restore trusted a cluster whose `up` had reported a rollback](k610-rollback-of-running-cluster.md)
- [K611: a stopped run was resumed during its restore, unnoticed](k611-resumption-during-restore.md)
- [K612: a refused `init --previous-run` left the serving run suspended](k612-refused-next-run-suspends.md)
- [K613: a restore that refused an argument left the run suspended](k613-refused-argument-suspends.md)
- [K614: a repeated restore asked for an abandoned next run](k614-abandoned-next-run-after-failed-restore.md)
- [K615: `exclusions allow` refuses a backup that was read-only during the restore](k615-resumption-after-read-only-restore.md)
- [K616: a restore from a moved backup needs a confirmation](k616-moved-backup-needs-confirmation.md)
- [K617: a restore of a serving run reverted edited settings](k617-restore-of-serving-run-reverts-settings.md)
- [K618: a path through a link on an unmounted volume began a second backup](k618-backup-through-link-on-volume.md)
- [K620: submitting a scaled delta took gigabytes](k620-scaled-delta-memory.md)
- [K621: the tries of a faulty record used up an own loop's schedule](k621-probe-steps-and-schedule.md)
- [K622: a collator's chat with an untyped image part was refused](k622-untyped-media-part.md)
- [K623: a collator that holds the bound `apply_chat_template` is not checked](k623-bound-template-method.md)
- [K624: reasoning in both a `<think>` block and `reasoning_content` was refused although it was rendered](k624-copied-reasoning-is-refused.md)
- [K630: a hung disk blocked `up` and its supervisor](k630-hung-disk-blocks-up.md)
- [K631: `node replace` imported another run's revocations](k631-revocations-from-another-runs-disk.md)
- [K632: `up` succeeded without any key service](k632-up-without-a-key-service.md)
- [K633: the replacement of a lost key node admitted a revoked member](k633-replaced-lost-key-node.md)
- [K640: a run whose node volumes are unmounted is not suspended](k640-unmounted-nodes-are-not-suspended.md)
- [K641: a module that steps its scheduler periodically cannot train a short task](k641-periodic-scheduler-is-refused.md)
- [K642: `evaluate --scorer` refuses lists of JSON strings in a renamed field](k642-scorer-with-renamed-field.md)
- [K643: Lightning's validation at a task's end mixes packed items](k643-final-validation-with-cache.md)
- [A claim was delayed while the trainer waited for it](claims-for-an-incomplete-batch.md)
- [Contradictions in the documents](contradictions.md)
- [What the fixes of 0.4.0 cost](cost-of-the-fixes.md)
- [What the fixes of 0.6.0 cost](cost-of-0-6-0.md)
- [A ping's reply overwrote a newer defect report](ping-overwrites-defect-report.md)
- [A Dataset's format changed the numbers of its JSON columns](dataset-formats-and-json-numbers.md)
- [A stop discarded a slow upload that had failed once](stale-upload-error.md)
- [A test of rotated uploads failed in about one run of a hundred](unseeded-rotation-in-tests.md)
- [A test of log retention raced the leader's tick](log-retention-test-raced-a-tick.md)
- [K650: a restore copied invalid node settings](k650-invalid-node-settings-are-restored.md)
- [K651: a member of 0.4.0 never trains lifted records](k651-release-0-4-skips-lifted-records.md)
- [K652: a successor that 0.5.0 recorded counts as abandoned](k652-successor-without-suspension.md)
- [K653: a read error on an outdated restore point failed a restore](k653-restore-reads-outdated-points.md)
- [K654: a kill can leave an empty restore point on a volume without hard links](k654-empty-restore-point.md)
- [K655: a copy beside a schedule can lack an intact restore point](k655-copy-beside-a-schedule.md)
- [K660: a server from a copy that has served stays out of its groups](k660-copy-that-has-served-stays-out.md)
- [K663: one full disk made `up` time out](k663-full-disk-blocks-up.md)
- [K670: `fit_task` refused packing for a module that builds its own mask](k670-own-packing-mask.md)
- [K671: an earlier answer such as `reasoning </think> answer` is refused](k671-lone-end-tag.md)
- [K672: a moving average of two small steps is refused as a checkpoint](k672-short-moving-average.md)
- [K673: the packing check accepts a hybrid model with random weights](k673-hybrid-model-passes-packing-check.md)
- [K680: the Node.js example trained duplicates after a wrong answer of the key service](k680-node-client-unchecked-elements.md)
- [K681: a line of spaces in a table of one column is a record (not a bug)](k681-line-of-spaces-in-one-column.md)
- [K682: a directory with links into two revisions of a dataset was refused](k682-links-to-two-revisions.md)
- [K683: an exclusion in another form than the trained one matches nothing (open)](k683-query-in-another-form.md)
- [K690: a quota change silently resumed a replaced run](k690-quota-change-resumes-replaced-run.md)
- [K691: `exclusions allow` dropped a saved `--exclusion-quota`](k691-allow-drops-saved-quota.md)
- [K692: a restore lost a deferred revocation](k692-deferred-revocation-lost-in-restore.md)
- [K700: tagging stayed at a key node whose disk hung](k700-tagging-stays-at-a-hung-key-disk.md)
- [K701: `up` succeeded although both key nodes' directories were lost](k701-up-without-key-node-directories.md)
- [K710: a named operator's backup lacks the added machines](k710-backup-lacks-added-machines.md)
- [K711: one lost node directory makes a stopped cluster unreadable](k711-lost-node-directory-blocks-restore.md)
- [K720: a shard stopped while its leader's index reads hung](k720-hung-index-reads.md)
- [K730: `restore --await-exclusions` waited for a revoked member](k730-restore-awaits-revoked-member.md)
- [K731: the next run reset `bodega model limit`](k731-next-run-resets-norm-limits.md)
- [K732: an upgrade suspends a resumed run again (open)](k732-upgrade-suspends-resumed-run.md)
- [K733, K734: two commands did not report that they missed their target](k733-commands-without-the-intended-effect.md)
- [K740: a `Counter` in a row was trained with multiplied counts](k740-counter-in-a-row.md)
- [K741: `train_task` refused tokenizer options in `chat_template_kwargs`](k741-tokenizer-options-in-a-row.md)
- [K742: closing the terminal discarded the task of `bodega train`](k742-closed-terminal.md)
- [K743: `output_router_logits=True` disabled the packing check](k743-router-logits.md)
- [K721: a stall of 5 s made a new node lose its peers' settings](k721-stalled-node-loses-settings.md)
- [K750: a text beside an empty chat is declined](k750-text-beside-empty-chat.md)
- [K751: `formatting_func` gets None for `tools=""`](k751-formatting-func-gets-changed-tools.md)
- [K752: servers without the ledger answer a revoked member's lookups](k752-revoked-lookups-without-ledger.md)
- [K753: a ledger leader without file descriptors keeps leading](k753-leader-without-descriptors.md)
