# The rehearsal of the second target

## The question for separate machines

Do nine servers carry the target's model traffic, 1.1 billion parameters/s each way and 100,000 records/s, between sites 30 to 80 ms apart, through the loss of one?

One host cannot answer it. There, nine servers passed the whole rehearsal at 15% of that load on ten cores, but loopback has no latency, a lost site's cores go to the survivors,
and the members' own codec work takes more cores than the servers. The smallest cluster that answers it has nine servers and nine load machines of 8 cores:
the members need about 20 cores for the codec, and 115 MB/s per load machine.
