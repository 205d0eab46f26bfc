# K452: three kinds of model were refused only after the run or a task had begun

Found by models testing the training connectors and the weights of updates.

| Model | Cause | `save_initial_model` now |
|---|---|---|
| PiSSA or OLoRA | The last bits of the changed base weights depend on the thread count, so members' hashes differed. | Refuses them, and also LoftQ and KaSA, which decompose the weights too (read in PEFT, not run). |
| New quantization observers | Their infinite buffers were taken for constant masks. | Refuses them, with the advice to run one batch. |
| A mask with a bias | It was exchanged, and its norm exceeded `max_buffer_rms`. | Keeps a buffer with a value below -1e12 local. |

**Cost.** A new PiSSA run needs a saved base model, even if all members have equal machines. Existing runs are unchanged.

**Tests.** `test_adapter_that_cannot_be_loaded_again_is_refused`, and `tests/integrations/test_buffer_values.py`.
