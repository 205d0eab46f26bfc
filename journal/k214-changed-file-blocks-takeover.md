# K214: `touch` on a large source delayed takeovers by minutes

**Found by** a model testing the client. A survivor with a 620 MB compressed source left a freed record unclaimed for 90 to 166 s.

**Cause.** A changed file is parsed again before its next batch is handed out. That ran on the client's event loop.

**Fix.** Cutting a batch never parses. If a parse is needed, the task waits for it in a thread, and then checks its lease again. That result counts for the batch even if the file changed meanwhile, or a file that changes often would never be trained.

**Test.** `test_changed_file_is_parsed_outside_every_event_loop`.

**Cost.** None. The trainer still waits for the parse.

The first version added a parameter to `RecordBatch.check_records`, which broke members' own corpora. The independent check found that.
