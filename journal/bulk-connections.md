# How model bytes cross the network

**Problem.** Gateways took 7.1 of the model cycle's 27 CPU-ms per million parameters, and decrypted and encrypted every model byte on the event loop that carries claims.
An upload took seven TLS passes. The budget for all network work is about 1.5 CPU-ms. All figures below are from five cores of a busy virtual machine, on loopback.

## The roofline

| CPU-ms per MB, one run | Send | Receive |
|---|---|---|
| TCP | 0.41 | 0.19 |
| TCP and AES-GCM from `cryptography` | 0.41 | 0.25 |
| Blocking `SSLSocket` | 1.04 | 1.31 |
| uvloop's TLS | 0.95 | 1.26 |

So threads do not make TLS cheaper, and neither does the cipher: AES-128-GCM took 0.085, and AES-256-GCM 0.09 to 0.12. aiohttp uses the same TLS, and was not measured again. The kernel has no kTLS.

## The design

The requests stayed, and only the connection changed. So resumption, credits, limits and revocation have one implementation, and TLS is the fallback.
A chunk is still a MessagePack `bin`, but it is encrypted from its source buffer, and decoded as a page-aligned view. Tickets are random and kept by the store, which needs no signature and prevents replay.

| `model_downloads.py --members 32 --processes 2` | Runs | CPU-ms per MB: store; gateway; member | MB/s |
|---|---|---|---|
| TLS, from the gateway's cache | 3 | 0.09-0.14; 1.28-1.43; 1.07-1.16 | 1,401-1,629 |
| Relay, with BBR | 1 | 0.80; 0.63; 0.67 | 1,979 |
| Also Reno within a host, and cheaper small records | 3 | 0.47-0.58; 0.43-0.51; 0.48-0.57 | 2,592-2,757 |
| **Also waiting for a full socket** | 1 | 0.44; 0.42; 0.45 | 3,436 |
| Straight to the store (`experiments/direct_bulk_connections.py`) | 2 | 0.55-0.70; 0.08-0.09; 0.52-0.53 | 2,676-3,463 |

Direct connections are cheaper, but members would have to reach every store, or dial private addresses in their own network to find out. The relay ships.

| `bodega bench --scenario model --sessions 24 --active-members 24`, three alternating runs | Servers | Stores | Gateways | Members |
|---|---|---|---|---|
| All over TLS, with the new decoding without a copy | 13.3-14.7 | 7.2-7.9 | 2.0-2.2 | 9.7-10.4 |
| **Bulk connections** | 10.7-11.5 | 6.0-6.5 | 1.0 | 8.1-9.4 |
| The same with BBR | 9.9-12.5 | 5.7-7.0 | 0.8-1.1 | 8.0-10.4 |
| Chunks of 4 MiB; one run, whose check was not recorded | 9.3 | 4.7 | 0.9 | 9.2 |

The unit is CPU-ms per million parameters. The stored checksums and the member protocol fix chunks at 1 MiB, so [a request carries several](store-request-costs.md) instead.

At the target's 730 MB/s of downloads, claims' p99 was 19, 19 and 31 ms, against 34, 29 and 14 ms when quiet. Over TLS it was 39, 27 and 42 against 14, 25 and 15. The noise is too large to confirm a factor of two.
At that rate the servers took 1.4-1.8 CPU-ms per MB, and 1.8-2.1 over TLS. With saturated cores, the p99 was about three times the quiet one.
Through an HTTP proxy at 1 Mbit/s, 300 ms and 2% loss, 4 MB took 39 to 42 s each way, with 1.10 bytes on the link per byte (two runs).
One port for both protocols needs our own accept loop. A burst of 600 TLS connections took it 2.19 to 2.84 s (median 2.72), and 0.4.0 2.38 to 2.83 s (median 2.62), in five alternating runs.

## Wrong guesses and failures

- We expected splice to be almost free. The first relay saved the servers nothing on downloads that fit the gateway's cache. In a microbenchmark it took 0.53 ms per MB with BBR and 0.16 with CUBIC or Reno. The whole cycle does not show that difference.
- A key and a streaming cipher per record took 11% of a store's interpreter time, since most records are small. Those now share one AEAD object.
- A relay passes on a slow store's bytes as they come, so a member took its own link for the slow one and never hedged. It now reads from that store over TLS after one slow chunk.
- Replies of one loop iteration escaped the limit on unread bytes: four stalled members held 154 MB under a limit of 8 MiB.
- After a reset, uvloop calls a reader only once. With unread bytes, the connection stayed open.
- We took a finished handshake as proof that the path works. Behind a proxy that drops other protocols than TLS after 16 kB, no upload ever finished. Now only a large transfer resets the backoff.
- msgspec 0.19 decodes a `memoryview` with a wrong length.

## Costs

The record format is our own. Relayed chunks bypass the gateway's cache, so a gateway far from the stores needs an [HTTP cache](http-caches.md).

## What is left in a store

One profile, with 400 sessions and 24 active members, at 5.9 CPU-ms per million parameters: the interpreter 39%, the kernel 35%, `cryptography` 7%, NumPy 5%, and the two hashes 5%.
A third of the kernel's share is context switches and wake-ups. Of the time under the GIL, validating updates takes 18%, repair, which makes the third copies and validates them again, 14%, and handing calls to threads 11%.
So the cost follows the number of chunks more than their bytes, and no single function dominates.
