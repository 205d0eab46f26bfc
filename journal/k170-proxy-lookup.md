# K170: A full default executor blocked connections through a proxy

Suspected from reading the code, and reproduced by the test. `python_socks` resolves the proxy's host name in the event loop's default executor. While a trainer's steps occupied all of its threads, every new connection timed out.

**Fix.** The client's own resolver, which has a thread per lookup, resolves the proxy's name, and with `socks4` the target's.

**Test.** `test_proxy_is_reached_while_the_default_executor_is_full`. **Cost.** None.
