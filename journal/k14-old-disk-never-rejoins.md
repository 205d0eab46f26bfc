# K14: an old image never rejoined after its peers were replaced

**Found by** a model testing the core. Two of three servers were replaced, and the third was restored from an earlier image. It was still cut off after 60 s.

**Cause.** It asked only the registries of its old topology for a newer one, and took its own answer as final.

**Fix.** A waiting registry asks every role but gateways, on other nodes. The ledger's leader sends its topology to any process
that is behind, which also covers a node whose known peers are all gone.

**Test.** `test_old_image_rejoins_although_every_process_that_it_knows_is_gone` in `tests/simulation/test_old_topologies.py`.

**Cost.** The ledger's leader asks every process for its status every 10 s. There is a new request, `OfferTopology`.
