# K501: `status` advised replacing healthy machines

**Found by** a model testing the runbooks. With an operator's file that had expired, every process was listed as down.

**Cause.** Under TLS 1.3 a refused certificate is a lost connection, and an operator's file never checked its own.

**Fix.** It does before it connects, and the error names the file and the remedy.

**Loaded servers.** In the [rehearsal](rehearsal.md), `status` advised removing a server whose link was only saturated. A count of
retransmissions cannot tell load from a fault, so it now names both causes and advises no removal. A slow disk is to be removed only if it is slow
while idle. The remedies for a hung disk and an unreachable retained version no longer offer to give up data without a condition.

**Other advice.** A review of the remedies found three that said to empty or delete data that may be the last record of another history. They now say to move it away.
`node remove` said to erase a directory that a restore of earlier disks needs, and now states that condition. Only the wording changed, and no test pins it.

**Tests.** `test_status_names_an_expired_file_instead_of_lost_machines`, `test_retransmissions_are_no_reason_to_remove_a_server`.

**Cost.** None.

A model testing the advice also found that `status` told a named operator of an earlier run to run `node renew`. It now names `operator refresh`.
