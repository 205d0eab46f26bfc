# K37: An update that listed the weights as buffers overwrote them

**Found by** a model testing the wire protocol.

**Symptom.** A change of 0.001 with every tensor under `buffers` passed all outlier limits, and the weights fell from 1.004 to 0.001.

**Cause.** Each update chose its own buffers.

**Fix.** `init` marks the buffers in the schema of a `mean` run, and the stores refuse an update with any other set. The client always sends that set. It refuses an undeclared buffer
only if it has changed or [was rounded](k139-rounded-buffer.md), so a model from elsewhere with constant buffers keeps working.

Letting the first update fix the set would have let one broken member lock out all others.

**What remains.** A run that an earlier release created keeps the old rule: its manifest may lack real buffers, and refusing those would end the run.

**Tests.** `test_store_refuses_other_buffers_than_those_of_the_initial_model` and the one before it in `tests/client/test_buffers.py`.

**Cost.** A statistic that is not named like BatchNorm's must be declared in the initial model. New fields in the manifest and the schema.
