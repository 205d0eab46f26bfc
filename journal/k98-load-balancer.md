# K98: Behind a load balancer, members stayed on a cut-off gateway

A model testing the network found it: after one of three servers was cut off, a quarter of the members had no update accepted, and kept their leases.

**Cause.** A member has two links to a balancer's address, and looked for a better gateway only through their open connections. Each link had one report, which its bulk connection overwrote although that may end at another gateway.

**Fix.** A balanced link has a defect if either of its open connections reports one. While the link in use and a standby both have one, the maintenance timer replaces the standby, with a backoff.

The fix's tester then used a least-connections balancer, and 5 of 20 members had no update accepted from 40 to 140 s after the cut. Each connection that they closed left the cut-off gateway with the fewest, so it got the next one too.
Now a member keeps up to three replaced connections open until their gateway's defect ends. And if only its bulk connection has the defect, it transfers on the main one until the next attempt, unless its link is slow.
In that case all 20 members then had 24 or 25 updates accepted from 40 to 90 s after the cut (one run).

**Tests.** The first five of `tests/transport/test_gateway_links.py`.

**Cost.** An affected member needs 2 to 15 s for each draw of the balancer, and has up to three more connections. While all gateways have a defect, each member makes a handshake every 2 to 15 s, and after two minutes every 30 to 45 s.

**A larger deficit.** A member whose main and standby connections both led to the cut-off gateway stayed there if three more still left it with the fewest: in virtual time 1 of 600 members, against 82 of 240 before.
Holding more connections limits itself, because the balancer turns to another gateway once the counts are equal. It does not if no healthy gateway exists, and then 4,000 members would flood the survivors. So a member holds more than three, and redials without backoff, only while both of these are true:

- It has not seen a defect at every gateway behind the address. The certificate names the gateway.
- Each defective one has under 8,192 connections, which it states in its answer to a ping. Release 0.4.0 does not, so the limit of three stays there.

One member covers a deficit of 60 in the test, and the affected members' connections add up. Each holds at most 64, since 256 descriptors are a common limit.
A balancer that sends 64 simultaneous connections to one gateway leaves a member no route at all. Only its health check of `/readyz` helps then.

**Tried and taken back.** A limit of 256 connections covers a deficit of 80, and fails at 300. A member must hold as many connections as the deficit, so every limit only moves the failure, and 256 would exhaust a common descriptor limit.
