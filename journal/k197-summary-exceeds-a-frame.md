# K197: The ledger's summary exceeded a frame

**Found by** a model testing the wire protocol, from the code, and reproduced by the test below.

**Symptom.** With 40 members at their quota of 4,096 sessions, the summary had 17.9 MB, and a frame may have 16 MiB. `status`, `audit` and `member revoke` ask for it.

**Cause.** It listed every open session.

**Fix.** Above 32,768 sessions it lists each member's newest. Those commands use the list only for the connected members, and `status` takes its count of sessions from a metric.
By calculation, 65,534 connected members then fit if their names average under 100 bytes.

**Test.** `tests/ledger/test_summary.py`. **Cost.** None.
