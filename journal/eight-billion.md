# The first runs with 8 billion parameters

## The questions for separate machines

1. Does the benchmark work with a model that no process holds, a preloaded index and many small servers? That takes 18 servers and a billion parameters.
2. What breaks at the [third target](third-target.md), with the model and the index together? One machine cannot answer it: the versions need 2 TB of disk, and the aggregators 144 GB of memory.
   The available machines have 24 GB of disk each, so the smallest cluster has about 100 servers.
3. Do the newest changes to the servers' cost and to routing hold in the nine-server run with 168 million parameters?
