# K206: `taken_over_record_count` can be too high

A model checking the tests saw 2,001 for 2,000 freed records, in a client with 15 million. `test_record_with_the_fingerprint_of_a_freed_one_does_not_count_as_taken_over` reproduces such a count (strict xfail).

**Cause.** The client counts what it wins after a hint. A hint names a tag by 32 bits, or after an overflow by a Bloom filter, so some records match that nobody had claimed. They are trained once, only earlier.
With 42 million records and a million overflowed tags, the filter matched about 67,000.

**Not fixed.** After an overflow no exact count is possible: the shard keeps only the filter, so that its memory stays bounded. Without one, whole tags in the hints would make it exact, but they
would tell every member the tags of other members' records, and take four times the traffic. The member guide says what is counted.
