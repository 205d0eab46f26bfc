# K64: one member that asked for no credit starved the others

A model testing the protocol pipelined 55 MiB without `RequestCredit`. Another member then trained 1,136 of 60,000 records in 45 s.

**Cause.** Bytes without credit counted against the 32 MiB buffer in full, so no credit was granted while they lasted.

**Fix.** They take at most half of the buffer, however many members send them. The queue behind it was fair already. A refusal would also have hit correct clients, whose credit can expire or come from a previous leader.

**Test.** `test_member_that_ignores_credits_does_not_delay_the_credit_of_another`. **Cost.** A process may hold a buffer of credited requests beside its 256 MiB of uncredited ones.
