# Transport

## Problem

The budget is about 1 ms of server CPU per claim of 1,000 tags, over three replicas. A claim crosses the network three times
(client to leader, leader to two followers), so the transport's cost per call counts about three times.

## Options

Server CPU per call with a 16 KB request and a 4 KB response, over mutual TLS, 8 connections, three runs on a loaded machine
(`experiments/http_transport.py`):

| Transport | µs per call |
|---|---|
| Length-prefixed MessagePack on uvloop | 72, 78, 82 |
| HTTP/1.1 on aiohttp | 120, 123, 126 |
| gRPC | about 470 in an early probe; not built |

HTTP is closer than the early probe said (190). Framing still won, for two more reasons: many calls and long polls share one
connection, which matters with 4,000 clients, and Raft's one-way messages need no reply. The cost is a page of protocol that other
languages must implement.

Requests are MessagePack maps, not arrays. The keys cost under a microsecond, and a new optional field breaks nobody.

## Hedging instead of short timeouts

A paused leader must stall claims for at most 3 s, which suggests a timeout near 1 s. But a busy leader is slow too, and a timeout
would then resend every claim to it, just when it can least afford that.

So after 1 s ([at first 0.5 s](scale-reconnection.md#retries-as-the-load)) the router keeps the slow attempt and asks the other replicas. If they redirect to the same leader, it goes on waiting
and sends nothing twice. If they name a new one, it goes there. We considered pings on each connection, and dropped them: with long
polls always outstanding, 4,000 clients would ping every shard twice a second.

An attempt fails after 5 s, and a connection that was silent throughout is replaced, because TCP may back off for minutes after a
partition.

## Identity is the certificate

The role, name and member number are in the certificate's subject, so `member add` works while the cluster is down, and no token
travels with each request. Each request class names the roles that may send it, and the server checks that before any handler runs.
A test fails if a member may send a request that docs/protocol.md does not list.

## Fuzzing

One run of atheris on each decoder found nothing: 111,000 inputs on the wire decoder, 63,000 on the log and 11,000 on run files.
The targets edit a valid input, since random bytes rarely pass the first checksum or length.
