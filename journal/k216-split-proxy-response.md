# K216: a proxy's response in two segments blocked every connection

**Found by** a model testing the client. With a proxy that sent its headers 50 ms after the status line, every TLS handshake failed.

**Cause.** python_socks 3.2.2 reads the response to CONNECT with one `recv`, so the remaining headers reached TLS.

**Fix.** Bodega sends CONNECT itself and reads up to the empty line. `http.client` does that too, but blocks, and a thread in it cannot be cancelled. SOCKS still uses the library. The status 401, with which tinyproxy refuses a password, now counts like 407.

**Test.** `tests/transport/test_http_proxy.py`.

**Cost.** None.
