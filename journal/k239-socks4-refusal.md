# K239: a SOCKS4 proxy's refusal was retried for ever

A model testing the client gave a SOCKS4 proxy a wrong user id. The client warned and retried.

**Cause.** The list of permanent refusals had no SOCKS4 code.

**Fix.** Code 93, a wrong user id, raises `AccessDeniedError`. Codes 91 and 92 also mean that the target or identd is unreachable, so they are still retried, with the warning.

**Test.** `test_socks4_failure_is_retried_unless_the_user_id_is_refused`. **Cost.** None.
