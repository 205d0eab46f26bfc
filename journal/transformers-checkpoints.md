# Starting a run from a Transformers checkpoint

**Problem.** `bodega init --model DIR` copied a checkpoint's tensors as stored. Members train what `from_pretrained` makes of them, and `load_weights`
compares names, shapes and dtypes. distilgpt2's own checkpoint has an `attn.bias` mask per layer that the loader ignores, so `init` succeeded and every member was refused.
The same follows from a missing base-model prefix, a tied weight stored under both names, `LayerNorm.gamma`, experts that the loader fuses, and a stored dtype other than the configured one.

| Option | Result |
|---|---|
| Rules of our own in `init`: add the prefix, drop equal tensors, drop known masks | Not built. The loader's rules are per model and include concatenations, and two equal tensors need not be tied. |
| Translate names on each member | Not built. It has the same rules, and the run would still carry dead tensors and two copies of a tied one. |
| Refuse every directory with a `config.json` | Correct, but each operator then writes the same script. |
| Load the model with Transformers in `init` | Chosen. The run is then what `save_initial_model` describes, by the same function. |

Eight layouts are tested, each through an export that `from_pretrained` loads with equal tensors. The export keeps the loaded model's names; the loader accepts those too, also for fused experts.

**Details.**

- `save_initial_model` leaves frozen parameters out, and some models freeze their own, such as Whisper's position embeddings. An export without them is no complete checkpoint, so this path includes them.
- `config.json` and `generation_config.json` are in the run's metadata, compressed. An export never replaces an existing one, because `config.json` is a common name for unrelated files.
- Without Transformers, `init` cannot tell a checkpoint that needs no conversion from one that does, so it refuses both. A warning would have left a run that nobody can train.
- A directory from PEFT's `save_pretrained` had the same fault, since its names lack the adapter's name. It is refused: the run pins the base model's dtype and quantization, which that directory does not state.
- A file with Bodega's fingerprint came from a loaded model, and is used as stored.

## Missing tensors (K801)

The loader initializes a tensor that it does not find, and `init` only warned. With the prefix `_orig_mod.` that is every tensor, so the members spent their records on a random model. `init` now refuses any missing tensor.
Unused tensors stay accepted: published checkpoints often have a pooler or another head.

## The layout of an export (K802)

Transformers 5 loads its own in-memory names, but other readers do not: Transformers 4 initialized 50 of Mixtral's 65 tensors anew. An export named `model.safetensors` now has the layout of `save_pretrained`.

| Option | Result |
|---|---|
| Record each saved tensor as a strided view of a loaded one at `init`, and export with NumPy alone | Not built. Concatenations and rotary permutations are no single view, existing runs lack the record, and every credentials file would carry it. |
| Call Transformers' `revert_weight_conversion` with a model on the meta device | Chosen. `init` records whether it changes anything, so other models still export without Transformers. A run of 0.6.0 lacks that flag, and converts if Transformers is installed. |

A next run and `attestation verify --model` load such a file through Transformers. The loader ignores and casts tensors, which would let an altered file pass, so they convert the result back and compare it with the file.
