# K39: A Flower node that declined many records never trained the rest

A model testing the connectors found it: with 4,000 declined records and tasks of 512, a node's rounds soon trained nothing.

**Cause.** Each message opens a new client, which took the same declined records first.

**Fix.** The mod keeps each declined record's index and tag in `context.state`, and the next client leaves those out as `record_filter` would. A record that has changed is offered again.

**Test.** `test_declined_records_are_not_offered_again`.

**Cost.** 24 bytes of the node's state per declined record.
