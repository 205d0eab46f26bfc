# K259: Ctrl-C between two batches had one trained twice

A model testing the client interrupted `iter_batches` at random times, caught the exception and submitted. 520 interrupts put 42 records into the model twice.

**Cause.** `finish_batch` took the batch out of the unfinished ones before it marked its records. In between, they were untrained, and `submit` saw no ambiguity.

**Fix.** It does that last, so `submit` asks for a mark, as after an interrupt in the loop body.

**Test.** `test_interrupt_while_a_batch_is_finished_does_not_drop_it_from_the_update`. **Cost.** None.
