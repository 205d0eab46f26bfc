# K501: `status` advised replacing healthy machines

**Found by** a model testing the runbooks. With an operator's file that had expired, every process was listed as down.

**Cause.** Under TLS 1.3 a refused certificate is a lost connection, and an operator's file never checked its own.

**Fix.** It does before it connects, and the error names the file and the remedy.

**Still open.** `status` can advise removing a server whose network is only loaded.

**Tests.** `test_status_names_an_expired_file_instead_of_lost_machines`.

**Cost.** None.
