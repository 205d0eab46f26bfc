# K92: a task that was abandoned each time repeated for ever

A model testing the client had one record make the delta NaN. With overlapped submissions, or without submitting, the member ran over 600 tasks in 50 s, and a healthy member waited for its records.

**Cause.** The limit of 100 unproductive tasks was reset by any task that had trained a record, even if its update was then discarded.

**Fix.** Only an accepted update or a declined record resets it. A task that is lost with its session still does not count.

**Test.** `test_tasks_that_are_discarded_each_time_end_in_an_error`. **Cost.** A program that abandons 100 tasks in a row on purpose now gets `InputError`.
