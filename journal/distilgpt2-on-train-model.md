# distilgpt2 through `train_model`, with a member and a server killed

**Question.** Is every record of a real corpus trained exactly once through the planner under faults, and is the model as good as with release 0.4.0's `train_task`?

`examples/distilgpt2/compare.py` runs six members with LoRA on Debian's dictionaries, and three servers. In the first member's third task, it and all processes of the ledger's leader get SIGKILL, and the sixth member joins.
Both restart after 10 s. `compute_loss` logs the token ids that it gets. The script compares the windows of the accepted updates with those of the corpus as multisets, and the cluster's done tags and accepted records with the number of records.
All processes shared four cores, at times with tests, and a run took about three minutes. These are all six runs; each passed both checks.

| Run | Seed | Records done | Steps accepted, discarded | Held-out loss before | After | Published for 0.4.0 |
|---|---|---|---|---|---|---|
| Deduplicated | 0 | 2,094 | 349, 1 | 5.222 | 4.144 | 4.176 |
| | 1 | 2,097 | 345, 1 | 5.236 | 4.180 | 4.182 |
| | 2 | 2,095 | 346, 1 | 5.251 | 4.192 | 4.191 |
| Identified by member and line | 0 | 2,094 | 348, 1 | 5.222 | 4.121 | 4.137 |
| | 1 | 2,097 | 347, 1 | 5.236 | 4.117 | 4.122 |
| | 2 | 2,095 | 348, 1 | 5.251 | 4.152 | 4.175 |

The losses differ from 0.4.0's by about the 0.03 that separates two runs, or less, so this shows no gain and no cost. Keeping a record's windows in one step barely changed the step count, which was 345 to 349.
With deduplication, the planted sentence's loss for seed 1 was 5.94, against 5.37 in 0.4.0; that is one sentence, and the cause was not examined. The baselines use no connector, and were not run again.

Two single runs, with one member and no fault, checked the other paths with real models:

| Path | Records | Mean loss per entry |
|---|---|---|
| All weights of distilgpt2: `init --model DIR`, `train_model`, `model export`, `from_pretrained` | 96, in two tasks | 5.13 to 4.33 on 32 held-out entries |
| The TRL example of `docs/huggingface.md` with SmolLM2-135M-Instruct, then `PeftModel.from_pretrained` | 48 distinct of 56, in two steps | 4.64 to 4.53 on 16 of the trained entries |
