# A DNS name is not resolved for binding

**Problem.** A server resolved its own name once, and bound the result. That failed in four ways: Debian's hosts file gave a loopback alias (K97), a new address from DHCP was never bound (K811),
an AAAA record on a machine without IPv6 ended the process (K812), and the wildcard that repaired K97 was IPv4's alone (K813).

**Options.** Resolving again on a timer would repair K811 alone, keep the guess about loopback aliases, and leave an outage of one period. Exiting when the address vanishes needs the same timer.

**Choice.** A name says how others find the machine, so a machine with a name listens on every interface, in both families. The detection of aliases is deleted. An IP address, `localhost` and `listen_host` bind as written,
and their addresses that the machine lacks are skipped, as in `asyncio.create_server` from Python 3.13.

**Cost.** A named machine with a second network is reachable there too, unless it sets `listen_host`. Its ports require a certificate, a ticket or an enrolment token, apart from the encrypted objects for HTTP caches. The metrics stay on loopback.

A proxy's name had the same flaw on the connecting side (K814), and now takes the path of a direct connection. python_socks accepts a connected socket only from the previous proxy of a chain, from version 3.
