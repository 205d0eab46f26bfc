# K124: A half-open TLS handshake hid a restarted server for 45 s

Found by a model testing the core. A server hung for 17 s and was reset. The others had no route to it for 43 s, although it led a shard again, and members waited about 20 s.

**Cause.** The callers had reconnected during the hang, and its kernel had acknowledged their ClientHello. With nothing left to send, they got no reset from the new kernel,
and every call waited for the handshake's timeout.

**Fix.** During a handshake, servers and members send a TCP keepalive probe every 2 s. A busy server's kernel answers those, so a slow handshake is still not repeated.
Members on macOS or behind an HTTP proxy still wait for the timeout.

**Test.** `test_keepalive_probes_are_frequent_only_during_the_handshake` checks the socket's options. Resetting a machine needs root.

**Cost.** One empty segment every 2 s per pending handshake.
