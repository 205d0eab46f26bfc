# K98: Behind a load balancer, members stayed on a cut-off gateway

A model testing the network found it: after one of three servers was cut off, a quarter of the members had no update accepted, and kept their leases.

**Cause.** A member has two links to a balancer's address, and looked for a better gateway only through their open connections. Each link had one report, which its bulk connection overwrote although that may end at another gateway.

**Fix.** A balanced link has a defect if either of its open connections reports one. While the link in use and a standby both have one, the maintenance timer replaces the standby, with a backoff.

**Tests.** `test_member_behind_a_load_balancer_leaves_a_cut_off_gateway` and `test_defect_of_all_gateways_causes_few_handshakes`.

**Cost.** An affected member needs 2 to 15 s for each draw of the balancer. While all gateways have a defect, each member makes a handshake every 2 to 15 s, and after two minutes every 30 to 45 s.

**Still open.** Behind a least-connections balancer, 5 of 20 members had no update accepted from 40 to 140 s after the cut. The standby is closed before its replacement connects, so the cut-off gateway has the fewest connections and is chosen again (strict xfail: `test_member_behind_a_least_connections_balancer_leaves_a_cut_off_gateway`).
