# K146 and K147: two failing simulator seeds

A model running 1,000 fresh seeds from 71,000,000 found both.

**K146, seed 71000399.** A takeover took 30.2 s outside the outages. The first guess, a poll of a dead gateway, was wrong. A trace of the frames showed that the simulator lost the reply to a
`WatchRecords` call at 18.6 s, and its repetition at 44.4 s. A long poll's loss is noticed only when it is due, which took 25 s. Over TCP, a silently dropped connection that carries no other call does the same.
Every poll now waits 8 s, as those of an idle client did, and with that change alone the seed passes. It costs a busy member three times as many polls.
The test is `test_busy_client_takes_over_in_time_although_a_notice_and_the_repeated_poll_are_lost`.

**K147, seed 71000357.** After repeated restores of old images, a store's directory had data but neither run marker, and the store refused to start. That is a cost of K119's fix. How both files were lost is not traced.
