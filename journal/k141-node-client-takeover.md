# K141: The Node.js client took over only after all of its other work

Found by a model testing the clients.

**Symptom.** A contested record stayed unclaimed for 50 to 68 s after the expiry.

**Cause.** Contested claims were repeated only after a whole pass over all shards.

**Fix.** They are repeated every 5 s, also during an update, and the claims that are won are queued for training. Repeating a claim during an update does not count as progress.

**Test.** tests/integrations/test_node_client_takeover.py.

**Cost.** One claim per contested batch every 5 s. The example still does not register records, so it takes over only those that it has found contested.
