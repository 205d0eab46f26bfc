# K467, K472, K477, K505 and K506: commands trusted their files over the ledger

**Found by** models testing named operators, runbooks, backups and upgrades.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| K467 | An exporter wrote the old run's topology into a refreshed file, and `node remove` then removed other nodes. | Saving compared only version numbers. | A learned topology is saved only into a file of the run that reported it. |
| K505 | `status` failed on a full or read-only directory after healing. | Saving the topology was mandatory. | It warns, and the command keeps the topology in memory. |
| K472 | New credentials named removed machines. | The roster exchange discarded the ledger's topology. | It updates the router's. |
| K472 | An older `cluster.toml` stayed at cluster version 4. | Only the finalizing command saved the version. | The roster exchange, topology changes and a repeated finalization save it. |
| K472 | A named operator's backup had the previous run's `listen_host`. | `operator refresh` kept the machines. | A registry's `node.toml` has the run's machines, and `refresh` takes them. For a run of 0.5.0 it drops those that the topology contradicts, so a restore asks for `--machines`. |
| K477 | `member add` and `invite` failed after adding members. | The output path was checked last, and an operator's file got the directory's timeout of 2 s. | The path is checked first. A failure of the last exchange is a notice, and an interrupted `invite` writes the tokens that it has. |
| K477 | 50,000 invitations broke later commands. | All token records were one ledger command. | They go in batches. |
| K506 | `model updates` denied a named operator's member. | It read only `members.toml`. | It merges the ledger's names in memory, as do `curves` and `skip-lost-updates`. |
| K506 | A lapsed token was listed as enrolled. | Only the client noticed the wrong run. | The ledger refuses a token whose record names another run. |

The dashboard still labels curves from `members.toml`, since fetching every name at each poll would load the ledger.

**Tests.** `tests/cluster/test_stale_files.py`; the token's is in `test_next_run_settings.py`.

**Cost.** A registry's `node.toml` grows by one entry per machine. `model updates` and `curves` make at least four more calls.
