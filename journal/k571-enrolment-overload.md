# K571: one member's enrolments kept the ledger in elections

**Found by** a model testing earlier fixes. [K409's](k409-one-member-overloads-ledger.md) load, with a repeated `EnrollMember`, caused five elections in 35 s.

**Cause.** A gateway sends each as a request of its own, which the ledger does not queue.

**Fix.** A gateway runs one enrolment of a member at a time, and refuses the others with a retry delay. No other fix was tried.

**Cost.** A retry that overlaps its first attempt waits one more second.

**Test.** `test_gateway_runs_one_enrollment_of_each_applicant_at_a_time`.
