# K121: Gradients of a rejected task entered the next update

A model testing the client found it: after a pause past the lease during accumulation, 24 records were in the model twice.

**Cause.** `load_weights` reset the values and kept the gradients.

**Fix.** It clears them, on every rank.

**Test.** `test_load_weights_clears_the_gradients`.

**Cost.** None.
