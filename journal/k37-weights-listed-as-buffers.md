# K37: An update that listed the weights as buffers overwrote them

**Found by** a model testing the wire protocol.

**Symptom.** A change of 0.001 with every tensor under `buffers` passed all outlier limits, and the weights fell from 1.004 to 0.001.

**Cause.** Each update chose its own buffers.

**Fix.** `init` marks the buffers in the schema of a `mean` run, and the stores refuse an update with any other set. The client always sends that set. It refuses an undeclared buffer
only if it has changed or [was rounded](k139-rounded-buffer.md), so a model from elsewhere with constant buffers keeps working.

Letting the first update fix the set would have let one broken member lock out all others.

**Runs of earlier releases.** A store derives the marks from the manifest when it starts. `save_initial_model` of 0.3.0 declared every buffer, so such a run gets the whole rule.
In any other, an update must list the declared buffers, and may list further ones, but not every float. That refuses the update of the symptom.
The client checks this too, before it removes the constant tensors from the list: otherwise one frozen float let all other weights pass as buffers.

The limit was at first half of the values. The fix's tester showed that this stopped a correct run whose buffers hold a teacher model. No fraction is right: a queue of features may be any multiple of the weights, and one small overwritten layer ruins a model.

**What remains.** In those other runs, a small weight can still be listed as a buffer. Take two runs with the same file, in which `scale` is a statistic in one and a trained weight in the other.
An update that lists it follows the guide of 0.3.0 in the first and is wrong in the second, and the stores have the same manifest and bytes in both.
A majority of the members cannot decide either. Under 0.3.0 each chose its own list, and a member whose data leaves a statistic constant does not list it. So any rule that refuses the wrong update stops the correct run.

**Tests.** `test_store_refuses_other_buffers_than_those_of_the_initial_model` and its neighbors in `tests/client/test_buffers.py`.

**Cost.** A statistic that is not named like BatchNorm's must be declared in the initial model. New fields in the manifest and the schema.

**Later.** The operator names the undeclared buffers at the finalization, and the stores refuse all others; see the [explicit migration](migration-of-released-data.md).
