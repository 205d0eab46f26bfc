# Renewals and openings that arrive late

**Problem.** In a test with network partitions, 30 claims of a killed client lasted 48 s under a lease of 30 s, and one takeover came 58 s
after the kill. The inferred cause: the kernel retransmitted the dead process's last renewal after the heal, and the ledger started a whole
lease when it arrived. A simulator scenario that delivers a recorded renewal 18 s late now stands for it.

The fix has two constraints. A late renewal may give no more than it would have when it was sent, and no lease may end before its client thinks so.

| Option | Why not, or why |
|---|---|
| A wall-clock send time | A member whose clock is behind would lose its lease. |
| The request's relative timeout | It starts when the frame is read, so it misses the time in TCP. |
| `TCP_USER_TIMEOUT` on members' sockets | It misses proxies, load balancers and a paused gateway, and ends slow links. |
| Echo the last reply's ledger time T alone | The lease would count from the previous renewal, and lose a fifth of its length. |
| T, and the client's elapsed time E since it sent that request | Correct, but if that request was itself delayed by 20 s, T + E is 20 s too high. The event loop and the renewal process would also have to update two numbers together. |
| **The least offset `T - 1.005 × send time` of all replies** | Chosen. Only this one was built. |

Ledger time never runs more than 0.5% faster than a client's clock, so every reply bounds it from then on. The client keeps the tightest bound as
one shared double, and sends its value for the present. The deadline becomes `max(current, min(now, bound) + lease)`. In the scenario the lease
ends between 30.0 and 30.6 s after the renewal was sent. After an outage of the ledger the bound is loose until the next reply, which only lengthens a lease.

**The checker had to change too.** It counted a lease from each attempt's start. The router resends the same bytes, so a retry now gives only
what the first attempt would have, which is what the client always assumed. Both checkers count from the first attempt of a request.

## A lost reply to `OpenSession`

The retry opened a second session, and the first expired as a lost lease. An opening now has a random id, which the session stores. A repeat
returns that session and does not renew it, since it may be as late as any renewal.

Not covered: a copy that arrives after its session has ended still opens an empty one, which is later counted as lost. It holds no claim.
Preventing that needs a record of every ended session.

## A pause while opening

A client that was paused for 125 s while its renewal process started took that for the 120 s start timeout, and exited. The timeout now counts
polls, which do not run during a pause.
