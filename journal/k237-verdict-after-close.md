# K237: `submit` denied an accepted update once the client had closed

A model testing the client cancelled `AsyncTask.submit` by a timeout, left the client's block, and called `submit` again for the verdict. It got `InputError`, which means that nothing was accepted, but the records were done. 0.3.0 returned the verdict.

**Cause.** `AsyncClient` had got an event loop of its own, and a call on a closed loop is refused. `Task.submit` had the same mistake.

**Fix.** On a closed client, all three ways to submit return the stored verdict, or raise `OutcomeUnknownError` if the submission got none.

**Test.** `test_verdict_is_repeated_after_the_client_has_closed`. **Cost.** None.
