# Recipes: fine-tuning without code

## Problem

`bodega train` had only the fake trainer, or a function of NumPy arrays. A member had to write a training script, and agree with all others, by hand, on the base model,
adapter, tokenizer and fields. Only the frozen weights and the adapter's settings were checked. Another chat template, or other fields, went unnoticed, and other fields also defeat deduplication.

## Where the recipe is stored

| Option | Result |
|---|---|
| A field of the manifest, or a ledger entry | Not built. It needs a new format, and code in exports and in the next run. A ledger entry could change during a run, but a delta means something only for the function that it was trained in. |
| **An entry of the initial model's metadata** | That metadata already reaches credentials, backups and exports, so no server changed. With SmolLM2-135M-Instruct and LoRA on all linear layers, a whole credentials file has 11.4 kB. |

The price is that the learning rate is fixed, also in a run that continues from an export.

## What is trained

A separate setting for the record's form could disagree with `text_field`: a member would deduplicate by one field and train another. So the identifying fields are the trained ones, and their number and types
select text, chat, or prompt and completion. The recipe's `text_field` is the default of every client and command.

`bodega train` uses `train_model`, not TRL. TRL would add two dependencies, and by default truncates a long record that then counts as done. The cost is a second encoder,
whose tokens and labels a test compares with TRL's in five cases. A step's micro-batches are weighted by their tokens, not their labels, so with masked prompts `--batch-size` changes the weights within a step slightly.

## No code on a member

The first plan was `from_pretrained(name, trust_remote_code=False, use_safetensors=True)`. In Transformers 5.27 that is not enough:

| Setting | Effect | Rule |
|---|---|---|
| A name such as `data/private` | A local directory takes precedence over the Hub. | Only `snapshot_download` resolves a name. |
| `attn_implementation` in `config.json` | It may name a kernel on the Hub. | Only built-in values. |
| `transformers_weights`, a shard index, `adapter_config.json`, file settings of the tokenizer | They name further files. | Refused, except shards with plain safetensors names. |
| A chat template | Transformers uses `ImmutableSandboxedEnvironment` without a loader, passes it only plain data, and refuses Jinja before 3.1.6. | Allowed. Tests cover an attribute access and an include. |

The list follows that version, and a later one may add such a setting.

## Pinning

Hashes of the files would refuse a copy that `save_pretrained` has written. The run pins what is loaded instead: the frozen tensors, the parsed configuration, and parts of the tokenizer.
A saved copy of SmolLM2-135M-Instruct passes.

## Trial

SmolLM2-135M-Instruct, LoRA of rank 8, AdamW at 0.001, two CPU threads of a shared machine, one run. Two members had 128 and 104 synthetic chats, 200 of them distinct. One ran `bodega train`, at 90 to 136 tokens/s,
and one TRL. Each was stopped once by a signal and resumed. 200 records were done, and the loss on 30 held-out chats of the same pattern fell from 3.68 to 0.28.
That shows that the path works; the chats are too regular to say anything about quality. Nothing ran on a GPU.
