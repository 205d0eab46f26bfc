# Plausible lies belong to the threat model

K38, K43 and K164 each had a part that a better rule fixes, and a part that no rule of the servers can. This is the argument for the second. [docs/security.md](../docs/security.md#plausible-but-wrong-updates) has the bounds.

## Argument

The servers' inputs are the manifest, the initial model, tags, stated token counts, update bytes and arrival times. P7 denies them the text, so they can compute no loss and count no tokens.
In each row below, both runs give them identical inputs, and correctness needs opposite decisions. So every server is wrong in one of the two.

| Id | Honest run | Faulty run |
|---|---|---|
| K38 | A member has 300 records of 5,000 tokens, and a fast machine. It must weigh 50 times as much as the others. | It has 300 records of 100 tokens, a slow machine, and states 50 times as many. Tags have a fixed size, and a loss that is averaged over tokens gives a delta of the same size. |
| K43 | The first update of an LSTM is 1.7 times the model's norm, after 6,400 steps on long records (measured). | The same delta comes from a learning rate that is too high for the data. |
| K43, integers | The run's first update changes a checksum tensor by 10¹², as the independent check does. | A tensor of that name is a counter, and has been corrupted. |
| Unstated tokens | After three SGD members, an AdamW member with long records has 1,900 times their norm (measured, LoRA). | A member with the others' records has diverged by that factor. |
| K164 | A counter of a rare event rises by 20 for one member only. | A bug adds 20 to a constant integer with the same name. |

Other sources of evidence do not remove the pairs:

- **The client could check.** A library cannot bound tokens by bytes, since prompts, windows and epochs add to them. It sees no loss in a loop of the member's own, and a malicious member omits any check.
- **Wait for other members.** A member that is alone would never finish. Release 0.2.0 [deferred such updates](outlier-refusal.md), and gave wrong models.
- **Let other members evaluate the update.** An honest update from other data also raises their loss, and a first member has no others.
- **Weight by records.** That decides the first row against the honest member: its loss was [3.69 instead of 2.09](weighting-by-work.md). A malicious member can invent records too.
- **The operator knows the scale.** Then it is an input: `--max-rms`, `--max-buffer-rms` and `--work-unit records`. No default can know it.

## What a review refuted

The first version claimed two more cases, for which a correct program exists.

| Claim | Why it was wrong | Now |
|---|---|---|
| No program can refuse a diverged task, since the client is the faulty party. | With too high a learning rate, `train_model` and `train_task` are correct and have the losses. | They [refuse a clear divergence](diverged-tasks.md). What they miss is a known bug, not a part of the threat model. |
| Any integer tensor may be a counter. | No training changes `position_ids`, and the stores see each tensor. | They [refuse its change](k164-integer-outliers.md). |

## What the argument does not cover

It shows that some wrong update must pass or some honest one must be refused. It does not show that the present thresholds are the tightest.

- The model limit is 4 times the model's norm, and the largest measured honest first update 1.7 times. For pretrained distilgpt2 that figure is 0.012, but [another trained checkpoint reached 0.59](diverged-tasks.md#rejected-a-lower-early-limit-for-a-pretrained-model).
- Receipts have one norm for all integer tensors. With a norm per tensor, a constant table of an unknown name could get the limit of 30 instead of that of a counter beside it.
- The ledger takes a member's word for its base version, although it could record which version it gave out. That would not bound a malicious member, which can invent records.

In the third row the rule refuses, because a refusal is reported and loses no record, and the member can state its tokens.
