# Versions in an HTTP cache, without opening them to others

**Problem.** Every member downloads the same bytes: about 730 MB/s at the target. A site with a hundred members, or a collective with a CDN, should fetch them once.
But a cache does not check the cluster's certificates or follow its revocations.

| Option | Why not |
|---|---|
| Client certificates at the cache | The cache sees the model, and needs the revocations. CDNs rarely take a private authority. |
| Signed URLs that expire | Each cache product has its own scheme, and needs a secret. The cache sees the model. |
| A key derived from the blob's digest | It needs no request, but digests are in logs and error messages. |
| **A key per blob, derived from the receipt key, that a store gives to members** | Chosen. The cache is configured like any other. |

These were compared on paper; only the last was built.

An object is one chunk of 1 MiB, not a blob. Caches differ in how they treat range requests, and a chunk can be authenticated before it is used.
The gateway is the origin, so the one public port still suffices. It has no receipt key, so the store checks the token and encrypts.
The member names the store in a header, because it knows the receipt stores and the gateway does not.

A store keeps a superseded version only while it sees reads, and it sees no cache hits. So a member asks for a blob's key again every 10 s, which counts as a read.

The origin is off by default, since it makes a gateway parse HTTP from peers without a certificate.

**Checked** with nginx and real processes (`tests/gateway/test_http_cache.py`): the first member's download of four chunks caused four misses, the second none, and the relay carried no byte of a third.
With two objects swapped, and with the cache stopped, the download was still correct.

**Under the model benchmark** (48 million parameters, 512 sessions and 8 clients; one run each on three busy cores), nginx carried nearly all of the members' downloaded bytes, and no check failed.
The stores' CPU-ms per million parameters fell only from 1.83 to 1.57, the gateways stayed at 0.69, and the members had 10.3 and 9.8. So a cache saves the servers' links, and little of their CPU time.
A member still asks a store for each blob's key.

`benchmarks/cached_downloads.py --sessions 600 --active-members 12 --duration 8` repeats that with sampled uploads and 12 million parameters. Two alternating runs each on four busy cores, without a violation:

| | Without a cache | Through nginx |
|---|---|---|
| Bytes per parameter that members get from the cluster | 0.41 | 0.001 |
| The cache's MB: misses; hits | | 42; 2,093-2,106 |
| CPU-ms per million parameters: stores; gateways | 1.82-1.92; 0.49 | 1.67-1.68; 0.46-0.50 |
| The same for members | 6.7-8.0 | 8.5-8.6 |
| nginx's CPU-ms per MB | | 0.40-0.43 |

So 98% of the bytes were hits. That is an upper bound for 30 downloads per version, because the benchmark's substitute for a step reads the difference again. A member pays for the cache with CPU time, which was not profiled.

**Forged objects.** A blob's key is the same for all members, so a member who controls a cache can forge objects. The digest check then fails, and the member repeats the download without the cache.
The whole download is repeated, because one pipeline of reads spans its blobs. A signature per chunk would avoid that, but costs every honest download a second hash.
An object's size field can be forged too. It used to trigger the decoding of a rounded slice, so correct bytes with a wrong size passed the digest check and left the last slice undecoded.
A slice is now decoded after its check, with the size in the ledger. A version of format 1 has no size there, and bypasses the cache.

## Memory of unauthenticated connections (K271)

aiohttp's limits on headers did not bound a connection's memory. The event loop reads up to 256 KB at a time, and goes on reading after a parse error. Each error keeps its read, and a `repr` of it in the message.
Valid pipelined requests are queued by count, whatever their size. A protocol in front of aiohttp now reads 4 KiB at a time, and aborts a connection with more than 16 KiB of requests whose handling has not begun.
Resetting a counter at each request would have been shorter, but lets a pipeline fill that queue.

Growth of the peak RSS in MiB, of a process with only the origin, when 100 connections each offer about 1 MiB at once; one run each:

| | Long value | Long name | Invalid bytes | Long URL | Many headers | Pipelined |
|---|---|---|---|---|---|---|
| Before | 189 | 190 | 540 | 190 | 108 | 104 |
| After | 5.4 | 4.2 | 4.2 | 4.8 | 3.0 | 4.7 |

As for TLS handshakes, only the descriptor limit and the handshake timeout bound the number of such connections.
