# K235: `enroll` advised a token that `member invite` refused

A model testing the operator's tools used a token of the previous run. `enroll` said to ask for a new one, but `member invite` refuses a name that is in use.

**Cause.** The message left out that the member, which the next run inherits, must be revoked first.

**Fix.** It names both steps. **Test.** `test_a_token_enrols_once_and_the_credentials_serve_a_second_run` follows them. **Cost.** None.
