# K172: A large request on a slow link never met its total timeout

A model testing the network suspected it, and the test reproduces it in virtual time. `call_leader` counted the time for sending a request toward its total timeout.
So at 1 Mbit/s, an `AcceptUpdate` with over 1.2 MB of ranges would exceed its 10 s in every attempt.

**Fix.** For a request over 64 KiB, the timeout runs from when a long frame last moved on its connection. Only attempts from before the original deadline count, so retries cannot extend it for ever.

**Test.** `test_total_timeout_starts_once_a_large_request_has_arrived`. **Cost.** Such a call fails later, by the duration of its transfer.
