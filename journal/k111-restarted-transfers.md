# K111: Behind a slow proxy or on a lossy link, transfers started again and again

A model testing the network found both. With a proxy that connects in 1.5 s, a download of 4 MiB took 127 s and 110 connections. At 1 Mbit/s with 2% loss, members had no model after receiving it twice over.

**Cause.** One second without bytes counted as the gateway's silence, even while a bulk connection was opening or TCP was retransmitting. A standby answered, and the move discarded the connection and its partial chunk.

**Fix.** A slow chunk may pause for as long as it has run, up to 9 s, since repeating it would take as long. A move for silence leaves such a chunk running. A bulk connection may take as long to open as the main one's round trips suggest.
If it takes longer, the member moves once, and shares the main connection until the next bulk connection is open.

**Tests.** `test_download_finishes_although_connections_open_slowly`, `test_pause_in_a_slow_transfer_repeats_no_chunk` and `test_slow_transfer_leaves_a_dead_gateway`.
On real processes the first download took 8 s and 4 connections, and on the lossy link all 8 members finished after receiving 1.0 to 1.2 times the model's size (one run each).

**Cost.** If its gateway dies silently, a chunk on a slow link is repeated up to 9 s later than before.

**A regression.** A model repeating the lossy link's case saw it fail in 1 of 10 runs. The hedge of [K99](k99-slow-server-link.md) looked for a slow transfer only on the current gateway, so it repeated a chunk that a move had left running.
It now looks at all gateways and allows the same pause (`test_read_that_continues_on_the_previous_gateway_is_not_hedged`). The case then passed 7 of 7 runs, and 1 of 56 members received 1.4 times the model or more, instead of 25 of 80.
The test also showed that the previous gateway was closed for an unanswered ping while its chunk was arriving; that now waits for the chunk.

**An early pause.** In virtual time at 1 Mbit/s, a pause of 2 s anywhere in a chunk's first second made a download of three chunks receive four. So the rule's premise was wrong: a repetition costs the whole chunk, not the part that has run,
because the old connection stays open as a standby and delivers the rest. The receiver knows a frame's size and, after two reads, its rate. A frame that needs 1 s or more may now pause for its whole projected duration, still up to 9 s.
After a single read there is no rate, and the pause cannot be told from a dead gateway. The member then moves and closes the old connection, so it loses one TLS record.
