# K27: A new client started without its member's last update

**Found by** a model testing aggregation.

**Symptom.** A lone member opened one client per file. Eight steps of 1.0 moved the model by 2.4 to 3.0.

**Cause.** Only the client remembered which update the next task needed, so a new one started from an older version and got 1/7 of its share.

**Fix.** The ledger decides. With `starts_task`, `GetModelVersion` waits for the member's unaggregated updates whose share is above 0.1, and returns no version that lacks one.
The leader derives them from the history, so they outlive an election and need no new state. The Python and Node.js clients have lost their own bookkeeping.

**Test.** `test_new_client_waits_for_the_last_update_of_its_member_after_an_election` in `tests/client/test_aggregation_waits.py`.

**Cost.** A new client may wait for one version, and a task that waits makes one more round trip. Clients of one member wait for each other's large updates. One new request field.

## A restart after a kill

A model that tested this fix killed the lone member during a task. Its next 20 updates got 0.5, because the dead session's task counted until its lease ended.
`ReportTask` now has a `slot_id`, a hash of the boot id and the inode of the state directory's lock. A session's first report ends the tasks of the member's earlier sessions with that id.
Their claims stay until their leases end. A restart on another machine, or with another state directory, is not recognized. The test is `tests/client/test_restart_share.py`.
