# K175: `status` exited with 0 while failing disks blocked every upload

Noticed by a model testing the fix of K103. The disks were named, but a script saw success.

**Cause.** `is_serving` covered the groups, the gateways and the model, and not the stores' ability to take an update.

**Fix.** The cluster does not serve if the stores that report no failing disk cannot form an upload's quorum. A store that is merely silent does not count against it, since a busy host must not fail `status` (K78); that is listed as a problem.

**Test.** `test_failing_disks_that_block_every_upload_are_an_outage`. **Cost.** `up` fails in that state too.
