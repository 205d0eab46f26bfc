"""Compares the tokens/s of each connector and of a recipe with those of the same loop without Bodega.

    python benchmarks/connector_overhead.py lora-8b train_model recipe  # Needs `huggingface` and `lightning`.
    python benchmarks/connector_overhead.py skipped-layers --device cpu --sequence-length 8 --runs 20

`lora-8b` is a rank 16 adapter of a frozen BF16 Llama of 8.0 billion parameters, `full-1b` a BF16 Llama of 1.2
billion, and `narrow` has the 448 trainable tensors of the first at a width of 128. `skipped-layers` is
`narrow` without the layers' computation, whose variance would hide the time that Bodega adds.

Weights and tokens are
random. The plain loop and a task alternate, and so does their order. A task's time runs from its first call
until the next task has its weights. The member is alone with a one-node cluster on the same machine, so that
time includes the aggregation of its own update. Each record has a token of its own, and the model's inputs
are counted.
"""

import argparse
import contextlib
import cProfile
import functools
import itertools
import json
import logging
import pstats
import sys
import tempfile
import time
import warnings
from typing import NamedTuple

import numpy as np
import peft
import tokenizers
import torch
import transformers
from gpu_training import start_cluster
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils._python_dispatch import TorchDispatchMode

import bodega
from bodega.client.recipe import AdapterSection, ModelSection, OptimizerSection, Recipe
from bodega.integrations import pytorch as connector
from bodega.integrations.huggingface import train_task
from bodega.integrations.model.weights import fetch_base
from bodega.integrations.recipes.loading import LoadedRecipe
from bodega.integrations.recipes.trainer import RecipeTrainer

SHAPES = {  # The width, the MLP's width, the layers, the heads, the key-value heads and the vocabulary.
    "lora-8b": (4096, 14336, 32, 32, 8, 128256),
    "full-1b": (2048, 8192, 16, 32, 8, 128256),
    "narrow": (128, 448, 32, 4, 1, 4096),
    "skipped-layers": (128, 448, 32, 4, 1, 4096),
}
LOOP_NAMES = ["train_model", "iter_steps", "train_task", "fit_task", "recipe"]
FIRST_RECORD_TOKEN = 256
WARMUP_STEP_COUNT = 3
MAX_LISTED_RUN_COUNT = 5
LEARNING_RATE = 1e-4


def create_model(name, device):
    width, mlp_width, layer_count, head_count, key_head_count, vocabulary_size = SHAPES[name]
    config = transformers.LlamaConfig(
        hidden_size=width,
        intermediate_size=mlp_width,
        num_hidden_layers=layer_count,
        num_attention_heads=head_count,
        num_key_value_heads=key_head_count,
        vocab_size=vocabulary_size,
        tie_word_embeddings=name == "full-1b",
    )
    with torch.device(device):
        dtype = torch.bfloat16 if name in ("lora-8b", "full-1b") else torch.float32
        model = transformers.AutoModelForCausalLM.from_config(config, dtype=dtype)
    if name != "full-1b":
        model = peft.get_peft_model(model, peft.LoraConfig(r=16, target_modules="all-linear"))
    if name == "skipped-layers":
        skip_layers(model)
    return model.train()


def skip_layers(model):
    """Keep the modules and a gradient for each parameter, and omit the layers' computation."""
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    model.config.num_hidden_layers = 0
    model.get_input_embeddings().register_forward_hook(
        lambda _, __, output: output + torch.cat(list(map(torch.flatten, parameters))).mean()
    )


def create_tokenizer(vocabulary_size):
    vocabulary = {"<pad>": 0, "<end>": 1} | {f"t{index}": index for index in range(2, vocabulary_size)}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, "<pad>"))
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizer, pad_token="<pad>", eos_token="<end>"
    )


def create_rows(record_count, sequence_length, seed):
    """The end token makes each record `sequence_length` tokens long."""
    tokens = np.random.default_rng(seed).integers(10, FIRST_RECORD_TOKEN, (record_count, sequence_length - 1))
    tokens[:, 0] = FIRST_RECORD_TOKEN + np.arange(record_count)
    return [{"text": "t" + " t".join(map(str, row))} for row in tokens.tolist()]


class Loops:
    """Each `run_plain_*` takes rows, and the matching `run_task_*` a task."""

    def __init__(self, model, options):
        self.model, self.device, self.batch_size = model, options.device, options.batch_size
        self.tokenizer = create_tokenizer(model.config.vocab_size)
        self.is_cuda = options.device == "cuda"
        self.dtype = torch.bfloat16 if self.is_cuda else None
        self.parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
        self.create_optimizer = functools.partial(torch.optim.AdamW, lr=LEARNING_RATE, fused=True)
        self._sequence_length = options.sequence_length

    def encode_row(self, row):
        ids = torch.tensor([*self.tokenizer(row["text"])["input_ids"], 1])
        return {"input_ids": ids, "labels": ids}

    def compute_loss(self, model, batch):
        return model(input_ids=batch["input_ids"], labels=batch["labels"], use_cache=False).loss

    def create_loader(self, rows):
        def collate_rows(batch_rows):
            return torch.utils.data.default_collate(list(map(self.encode_row, batch_rows)))

        return torch.utils.data.DataLoader(
            rows, self.batch_size, collate_fn=collate_rows, pin_memory=self.is_cuda
        )

    def run_step(self, optimizer, batch):
        with torch.autocast(self.device, torch.bfloat16, enabled=self.is_cuda):
            batch = {name: values.to(self.device, non_blocking=True) for name, values in batch.items()}
            loss = self.compute_loss(self.model, batch)
        loss.backward()
        torch.nn.utils.clip_grad_norm_(self.parameters, 1.0)
        optimizer.step()

    def run_plain_train_model(self, rows):
        optimizer = self.create_optimizer(self.parameters)
        for batch in self.create_loader(rows):
            optimizer.zero_grad()
            self.run_step(optimizer, batch)
        optimizer.zero_grad()

    run_plain_iter_steps = run_plain_recipe = run_plain_train_model

    def run_task_train_model(self, task):
        connector.train_model(
            task,
            self.model,
            transform=self.encode_row,
            compute_loss=self.compute_loss,
            create_optimizer=self.create_optimizer,
            batch_size=self.batch_size,
            max_grad_norm=1.0,
            autocast_dtype=self.dtype,
            pin_memory=self.is_cuda,
        )

    def run_task_iter_steps(self, task):
        connector.load_weights(task, self.model)
        dataset, optimizer = (
            connector.TaskDataset(task, self.encode_row),
            self.create_optimizer(self.parameters),
        )
        for (batch,) in connector.iter_steps(
            dataset, optimizer, batch_size=self.batch_size, pin_memory=self.is_cuda
        ):
            self.run_step(optimizer, batch)
        connector.submit_weights(task, self.model)

    def create_arguments(self):
        return transformers.TrainingArguments(
            tempfile.gettempdir(),
            num_train_epochs=1,
            per_device_train_batch_size=self.batch_size,
            learning_rate=LEARNING_RATE,
            bf16=self.is_cuda,
            use_cpu=not self.is_cuda,
            remove_unused_columns=False,
            save_strategy="no",
            logging_strategy="no",
            disable_tqdm=True,
        )

    def run_plain_train_task(self, rows):
        def collate_rows(batch_rows):
            return transformers.default_data_collator(list(map(self.encode_row, batch_rows)))

        trainer = transformers.Trainer(self.model, self.create_arguments(), collate_rows, rows)
        trainer.train()
        trainer.accelerator.unwrap_model(self.model, keep_fp32_wrapper=False)

    def run_task_train_task(self, task):
        train_task(task, self.model, self.create_arguments(), self.encode_row)

    def create_lightning_objects(self):
        import lightning

        loops = self

        class Module(lightning.LightningModule):
            def training_step(self, batch, _):
                return loops.compute_loss(self.model, batch)

            def configure_optimizers(self):
                return loops.create_optimizer(loops.parameters)

            def cpu(self):
                return self  # Like `fit_task`, the plain loop leaves the model on its device.

        module = Module()
        module.model = self.model
        precision = "bf16-mixed" if self.is_cuda else "32-true"
        trainer = lightning.Trainer(
            max_epochs=1, accelerator=self.device, devices=1, precision=precision, barebones=True
        )
        return module, trainer

    def run_plain_fit_task(self, rows):
        module, trainer = self.create_lightning_objects()
        trainer.fit(module, self.create_loader(rows))

    def run_task_fit_task(self, task):
        from bodega.integrations.lightning import fit_task

        options = {"submodule": "model", "batch_size": self.batch_size, "pin_memory": self.is_cuda}
        fit_task(task, *self.create_lightning_objects(), self.encode_row, **options)

    @functools.cached_property
    def recipe_trainer(self):
        optimizer = OptimizerSection(LEARNING_RATE, batch_size=self.batch_size)
        recipe = Recipe(
            ModelSection("random"),
            optimizer,
            adapter=AdapterSection(),
            sequence_length=self._sequence_length,
            records_per_update=256,
        )
        return RecipeTrainer(
            LoadedRecipe(self.model, self.tokenizer, recipe), self.batch_size, skip_invalid=False
        )

    def run_task_recipe(self, task):
        self.recipe_trainer.train_task(task)


class OperatorCounter(TorchDispatchMode):
    """Counts the operator calls that are no views, each of which launches a kernel on a GPU."""

    call_count = 0

    def __torch_dispatch__(self, operator, types, arguments=(), options=None):
        self.call_count += not operator.is_view
        return operator(*arguments, **(options or {}))


class Run(NamedTuple):
    seconds: float
    step_seconds: float  # The mean after the warm-up.
    pause_seconds: float  # Before the first step's batch and after the last step.
    step_cpu_seconds: float  # Of all threads of the process. A low quantile omits most interference.
    step_operator_count: float


class Meter:
    """Times the steps after a warm-up, and counts the tokens that the model gets with gradients enabled."""

    def __init__(self, model, device):
        self.token_counts = torch.zeros(model.config.vocab_size, dtype=torch.int64, device=device)
        self.operators = OperatorCounter()
        self._device = device
        model.get_input_embeddings().register_forward_pre_hook(self._count_tokens)
        register_optimizer_step_post_hook(self._record_step)

    def _count_tokens(self, _, inputs):
        if torch.is_grad_enabled():
            if not self._step_usages:
                self._times.append(self._read_clock())
            self.token_counts.index_add_(0, ids := inputs[0].flatten(), torch.ones_like(ids))

    def _record_step(self, *_):
        self._step_usages.append((time.process_time(), self.operators.call_count))
        if len(self._step_usages) in self._boundaries:
            self._times.append(self._read_clock())

    def _read_clock(self):
        torch.get_device_module(self._device).synchronize()
        return time.perf_counter()

    def measure_run(self, run_loop, step_count):
        self._step_usages, self._boundaries = [], (WARMUP_STEP_COUNT, step_count)
        self.token_counts.zero_()
        self._times = [self._read_clock()]
        run_loop()
        start_time, batch_time, warm_time, last_time, end_time = *self._times, self._read_clock()
        cpu_seconds, operator_counts = np.diff(self._step_usages[WARMUP_STEP_COUNT - 1 :], axis=0).T
        return Run(
            end_time - start_time,
            (last_time - warm_time) / (step_count - WARMUP_STEP_COUNT),
            batch_time - start_time + end_time - last_time,
            np.quantile(cpu_seconds, 0.25),
            np.median(operator_counts),
        )


def compare_loops(cluster, loops, meter, name, options):
    """An untimed first pair of runs is short, and counts the operators. The last task only loads weights."""
    step_counts = [WARMUP_STEP_COUNT + 2, *[options.steps] * options.runs, 1]
    rows = create_rows(sum(step_counts) * options.batch_size, options.sequence_length, LOOP_NAMES.index(name))
    directory, runs, counts = cluster.path.parent / name, {"plain": [], "task": []}, 0
    credentials = cluster.add_member(name, directory.with_suffix(".toml"))
    with bodega.Client(
        credentials, rows, directory, settings=bodega.ClientSettings(min_update_records=1)
    ) as client:
        task = next(client.iter_tasks(step_counts[0] * options.batch_size))

        def run_plain(step_count, _):
            getattr(loops, f"run_plain_{name}")(rows[: step_count * options.batch_size])

        def run_task(_, next_step_count):
            nonlocal task
            is_profiled = options.profile and len(runs["task"]) == options.runs
            with cProfile.Profile() if is_profiled else contextlib.nullcontext() as profile:
                getattr(loops, f"run_task_{name}")(task)
                task = next(client.iter_tasks(next_step_count * options.batch_size))
                fetch_base(task)
            if is_profiled:
                pstats.Stats(profile).sort_stats("cumulative").print_stats("src/bodega", 60)

        for index, pair in enumerate(itertools.pairwise(step_counts)):
            for kind, run_loop in [("plain", run_plain), ("task", run_task)][:: (-1) ** index]:
                with contextlib.nullcontext() if index else meter.operators:
                    runs[kind].append(meter.measure_run(functools.partial(run_loop, *pair), pair[0]))
                if kind == "task":
                    counts = counts + meter.token_counts[FIRST_RECORD_TOKEN:].cpu().numpy()
        done_count = client.get_statistics().trained_record_count
    is_exact = done_count == counts.sum() == len(rows) - options.batch_size and counts.max() == 1
    token_count = options.steps * options.batch_size * options.sequence_length
    return summarize_runs(*runs.values(), token_count) | {
        "record_count": done_count,
        "is_exact": bool(is_exact),
    }


def summarize_runs(plain_runs, task_runs, token_count):
    """List each pair's figure. For many pairs, give the median between the bounds of its 95% interval."""
    plain, task = (Run(*np.array(runs[1:]).T) for runs in (plain_runs, task_runs))
    figures = {
        "plain_tokens_per_second": token_count / plain.seconds,
        "task_tokens_per_second": token_count / task.seconds,
        "percent_of_plain": 100 * plain.seconds / task.seconds,
        "plain_step_ms": 1000 * plain.step_seconds,
        "step_percent_of_plain": 100 * plain.step_seconds / task.step_seconds,
        "added_cpu_ms_per_step": 1000 * (task.step_cpu_seconds - plain.step_cpu_seconds),
        "added_seconds_per_task": task.pause_seconds - plain.pause_seconds,
    }
    if len(plain.seconds) > MAX_LISTED_RUN_COUNT:
        margin = 0.98 / np.sqrt(len(plain.seconds))  # The ranks of a sign test.
        figures = {key: np.quantile(row, [0.5 - margin, 0.5, 0.5 + margin]) for key, row in figures.items()}
    return {key: values.round(2).tolist() for key, values in figures.items()} | {
        "plain_operators_per_step": int(plain_runs[0].step_operator_count),
        "task_operators_per_step": int(task_runs[0].step_operator_count),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model", choices=SHAPES)
    parser.add_argument("loops", nargs="*", default=LOOP_NAMES, help=f"some of {LOOP_NAMES}; NAME:STEPS")
    parser.add_argument("--device", choices=["cuda", "cpu"], default="cuda")
    parser.add_argument("--batch-size", type=int, default=4)
    parser.add_argument("--sequence-length", type=int, default=1024)
    parser.add_argument("--steps", type=int, default=40, help="per task")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--profile", action="store_true", help="profile each loop's last task")
    options = parser.parse_args()
    logging.basicConfig()
    logging.disable(logging.INFO)
    warnings.simplefilter("ignore")
    model = create_model(options.model, options.device)
    loops, meter, is_exact = Loops(model, options), Meter(model, options.device), True
    with start_cluster(model, node_count=1) as cluster:
        for name, _, step_count in (loop.partition(":") for loop in options.loops):
            loop_options = argparse.Namespace(**vars(options) | {"steps": int(step_count or options.steps)})
            figures = compare_loops(cluster, loops, meter, name, loop_options)
            print(
                json.dumps({"model": options.model, "loop": name, "steps": loop_options.steps, **figures}),
                flush=True,
            )
            is_exact &= figures["is_exact"]
    return int(not is_exact)


if __name__ == "__main__":
    sys.exit(main())
