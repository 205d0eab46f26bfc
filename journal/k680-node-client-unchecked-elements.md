# K680: the Node.js example trained duplicates after a wrong answer of the key service

**Found by** a model reading the example. With one element of an answer replaced, it trained a done record again; with two swapped, both.

**Cause.** It checked only the test record, which detects a wrong key but not a wrong element.

**Fix.** Each batch has a check element, as in the Python client: a linear combination of the blinded elements with secret 32-bit coefficients, plus a secret multiple of the generator.
On a mismatch the example exits before it claims anything. Unlike the Python client, it does not try another process.

**Cost.** One more evaluation per batch of 256 records, and two multi-scalar multiplications; not timed.

**Test.** `test_node_client_trains_no_duplicate_after_a_wrong_element` in `tests/integrations/test_node_client.py`. It alters the answers inside the client's process.
