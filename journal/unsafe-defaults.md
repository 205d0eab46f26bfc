# Defaults that could give a wrong result

Most of these were warnings in the manual. They were found by rereading every warning and option.

## Member numbers after a restored `members.toml`

A member's number was the file's length plus one. After a restore, a new member got the number of a member that the backup lacked:
it could use that member's sessions and quota, or was refused because the number had been revoked.

| Option | Failure |
|---|---|
| A counter in the ledger | `member add` must work while the cluster is down. |
| The highest number that the ledger has seen | It does not know a member that has not connected yet. |
| Random 16-bit numbers | With 400 members lost, 0.6% of additions collide (computed). |
| **Random numbers below 10^12** | Chosen. |

Only the holders index needs 16 bits, and it only orders work. It stores the number modulo 65,534, and `member add` picks a number whose
remainder is unused in the file. After a restore two members can share a remainder, and then see records that only they share as unique.

The first version used wide numbers for every run. A test then started servers of the previous commit by mistake, and all shards stopped
on the first registration, because they check the 16-bit range when they apply it. An operator who upgrades the command before the servers
would have done the same. So `cluster.toml` records the range, and a run from 0.1.0 keeps 16 bits, now random.

A restore also made the missing members impossible to revoke. `member revoke` now looks for the name among the ledger's open sessions too.
Writing a revocation into `node.toml` replaced the list there, which dropped those that the old file lacked; it now adds to it.

## One tag manifest for two runs

The key's operator drew the run's salt, because `test_tag` needs the key. Using the file twice gave both runs the same tags. The file now
has the test record's *record key*, which every member computes anyway, so `init` derives `test_tag` for a salt of its own.

## A repair on a disk that cannot hold two copies

The damaged copy stayed until the repair ended, and the repair waited for space for ever. Deleting it at once would be wrong: with a
majority damaged it may be the only copy. It is now deleted early only if the replica is short of a resource *and* the restart protocol
has found that the peers hold every entry.

Not changed: an undamaged replica that needs a snapshot keeps its old state until the new one is complete. Its acknowledgements still count,
so discarding it because of a full disk would turn that fault into a lost disk. It waits, and `status` shows the error.

## The checker's clock

With clocks at most *s* apart, widening each call by *s*/2 at both ends contains its true interval on a common clock. Every safety check
only gets weaker as intervals widen, so there is no false report. `bodega check` had a second source of them: it did not know the outages
that `simulate` leaves out of P4. It also dropped a last line without LF, and passed an empty file.

## Smaller ones

| Found | Cause |
|---|---|
| `bodega key install` or `install-certificate`, run as root, left a `node.toml` that the service could not read | An atomic replacement creates a new file, owned by the caller. |
| `model export` could succeed without the last updates | It waited 20 s in all. It now waits while versions advance. |
| `--lease-seconds 0.001` hung a client; 0.1 works | A renewal waits for the ledger's next tick. |
| Tracebacks from `bench` on SIGTERM | The background load outlived its routers, and Python 3.11's `wait_for` does not retrieve a cancelled `gather`. A second signal, which `timeout` sends, could also interrupt the cleanup. |
| `error during shutdown: NotLeaderError` | The end of a term fails the leader's calls and cancels it at once. Retryable errors are now logged at DEBUG there. |

The systemd unit passes `systemd-analyze verify` (systemd 252), but has not run under systemd.
