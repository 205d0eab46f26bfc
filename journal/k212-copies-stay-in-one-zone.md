# K212: after a growth to three zones, every copy of the model stayed in the first

**Found by** a model testing the core. Five servers in one zone got four more in two others. `status` was healthy, but losing the first zone lost every existing model version.

**Cause.** A blob stays on its receipt stores, and gets others up to three copies. Since five servers give three receipts, none was left for another zone.

**Fix.** A blob gets stores until they are a quorum of the current topology.

**Test.** `test_blob_with_three_receipts_in_one_zone_gets_a_copy_in_an_added_zone`.

**Cost.** The blobs from before such a growth have four copies, retained versions too.
