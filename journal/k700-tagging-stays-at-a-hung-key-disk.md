# K700: tagging stayed at a key node whose disk hung

**Found by** a model testing the history of earlier fixes. With the `data/` volume of one of two key nodes frozen, 8 of 16 members tagged nothing until it was thawed.

**Cause.** Handlers that waited for the quota file filled the queue, and the service confirmed the queued calls for ever. [K591](k591-uploads-stay-beside-a-drained-store.md)'s rule applied only to stores.

**Fix.** It now applies to a key service too: once a sync has hung for 10 s, the service reports a slow disk and stops confirming its queued calls. They time out uncharged, and members choose the other node.
The only key node does neither, so its calls keep their queue positions. The quota code is unchanged: nothing is evaluated before its charge is durable.

**Cost.** A call can wait 14 s plus its timeout. In the original case, all 16 members finished 20 s after the freeze. If every key node's disk hangs, the calls time out and are repeated.

**Test.** `tests/tagging/test_hung_disk.py`.
