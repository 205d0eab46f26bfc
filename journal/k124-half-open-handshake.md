# K124: A half-open TLS handshake hid a restarted server for 45 s

Found by a model testing the core. A server hung for 17 s and was reset. The others had no route to it for 43 s, although it led a shard again, and members waited about 20 s.

**Cause.** The callers had reconnected during the hang, and its kernel had acknowledged their ClientHello. With nothing left to send, they got no reset from the new kernel,
and every call waited for the handshake's timeout.

**Fix.** During a handshake, servers and members send a TCP keepalive probe every 2 s. A busy server's kernel answers those, so a slow handshake is still not repeated.
macOS gets the same probes under its own option name; that was tested only with the platform's name replaced.

The probes end at a proxy or load balancer. So when a member's handshake has taken 10 s and no other gateway answers, it opens a second connection to the same address, and replaces that one every 10 s. The first keeps its turn in the gateway's queue.

**Test.** `test_keepalive_probes_are_frequent_only_during_the_handshake` checks the socket's options. Resetting a machine needs root. `test_gateway_that_was_reset_in_a_handshake_is_found_again` covers a proxy, in virtual time.

**Cost.** One empty segment every 2 s per pending handshake. While no handshake at all completes, a member starts another every 10 s.
