# K489: concurrent jobs on a slow link tagged records twice

A model testing the client ran four jobs of one state directory over 1 Mbit/s. They spent 1.8 to 1.9 evaluations of the key quota per record.

**Cause.** A job took the holder of a chunk's lock for paused after 20 s, but four windows need longer on that link.

**Fix.** The holder lengthens its lock's byte range every 5 s, and a waiting job restarts its timeout when `F_OFD_GETLK` shows that. The heartbeat belongs to the lock:
one per file or per process would let a busy job hide a paused one. It ends after 30 minutes, so that a job which alone cannot reach the key service does not block the others for ever.

`test_a_slow_client_that_is_alive_keeps_its_chunks` shows it.
