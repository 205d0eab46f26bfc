# K167: a client without ALPN was served by another run

Suspected by a model that read the fix of K63, and reproduced with a test. Only the client checked the run. One that omitted ALPN could open no session with an earlier run's
credentials, but its lookups, registrations and evaluations were answered, and tags with another run's salt all look new.

**Fix.** In a run that has a predecessor, gateways and key services answer a member without ALPN only what `bodega refresh` sends. A first run does not check: no earlier credentials have its authority.

**Test.** `test_a_member_without_alpn_can_only_refresh_its_credentials`. **Cost.** A client that ignores that rule of the protocol stops working in the second run, with an error that names it.
