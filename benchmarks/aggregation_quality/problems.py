"""Training problems whose weights are flat NumPy arrays. Needs the `pytorch` extra.

`text` and `recurrent` read Debian's packages dict-gcide, python3.11-doc and fortunes, unpacked with
`dpkg -x` into one data directory. The scenario `foreign` also needs fortunes-ru.
"""

import gzip
from pathlib import Path

import numpy as np
import torch
from torch import nn
from torch.nn import functional

RECORD_COUNT = 131_072
HELD_OUT_COUNT = 2048
BATCH_SIZE = 8


class Transformer(nn.Module):
    def __init__(self, width=48, length=31):
        super().__init__()
        self.embedding = nn.Embedding(128, width)
        self.position = nn.Parameter(torch.randn(length, width))
        layer = nn.TransformerEncoderLayer(width, 2, 4 * width, 0.0, batch_first=True, norm_first=True)
        self.encoder = nn.TransformerEncoder(layer, 2, nn.LayerNorm(width), enable_nested_tensor=False)
        self.output = nn.Linear(width, 128)
        self.mask = nn.Transformer.generate_square_subsequent_mask(length)

    def forward(self, rows):
        hidden = self.encoder(self.embedding(rows[:, :-1]) + self.position, self.mask, is_causal=True)
        return functional.cross_entropy(self.output(hidden).transpose(1, 2), rows[:, 1:])


class RecurrentNetwork(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(128, 24)
        self.lstm = nn.LSTM(24, 64, batch_first=True)
        self.output = nn.Linear(64, 128)

    def forward(self, rows):
        hidden, _ = self.lstm(self.embedding(rows[:, :-1]))
        return functional.cross_entropy(self.output(hidden).transpose(1, 2), rows[:, 1:])


class Regression(nn.Sequential):
    def forward(self, rows):
        return functional.mse_loss(super().forward(rows[:, 1:]), rows[:, :1])


class Problem:
    def __init__(self, module, rows, create_optimizer):
        self.module = module
        self.held_out_rows, self.rows = rows[:HELD_OUT_COUNT], rows[HELD_OUT_COUNT:]
        self.create_optimizer = create_optimizer
        self.buffer_names = [name for name, value in module.named_buffers() if value.is_floating_point()]
        self.read_foreign_rows = None  # Returns rows of a language that only one member has.
        self._tensors = {name: value.view(-1) for name, value in module.state_dict().items()}
        self.initial_weights = self._copy_weights()

    def train_weights(self, weights, rows, batch_size=BATCH_SIZE):
        """One pass with a new optimizer, whose learning rate falls linearly to 0."""
        self._load_weights(weights)
        self.module.train()
        optimizer = self.create_optimizer(self.module.parameters())
        batches = rows.split(batch_size)
        [group] = optimizer.param_groups
        initial_rate = group["lr"]
        for index, batch in enumerate(batches):
            group["lr"] = initial_rate * (1 - index / len(batches))
            optimizer.zero_grad()
            self.module(batch).backward()
            optimizer.step()
        return self._copy_weights()

    def compute_loss(self, weights, rows=None):
        self._load_weights(weights)
        with torch.no_grad():
            return self.module.eval()(self.held_out_rows if rows is None else rows).item()

    def _load_weights(self, weights):
        for name, values in weights.items():
            self._tensors[name].copy_(torch.from_numpy(values))

    def _copy_weights(self):
        return {name: values.to("cpu", copy=True).numpy() for name, values in self._tensors.items()}


def split_text(data, length, max_count):
    """Return shuffled rows of `length` characters, with runs of whitespace collapsed."""
    codes = np.frombuffer(b" ".join(data.split()), np.uint8) & 127
    rows = codes[: len(codes) // length * length].reshape(-1, length)
    return torch.from_numpy(np.random.default_rng(0).permutation(rows)[:max_count]).long()


def read_foreign_text(data_directory):
    """Return Russian quotations in UTF-8."""
    paths = (data_directory / "usr/share/games/fortunes/ru").iterdir()
    return b" ".join(path.read_bytes() for path in sorted(paths) if path.suffix not in (".dat", ".u8"))


def create_adam(learning_rate):
    return lambda parameters: torch.optim.AdamW(parameters, learning_rate, fused=True)


def create_text_problem(data_directory, row_count):
    """A transformer that was pretrained on Python's manual learns a dictionary."""
    share = data_directory / "usr/share"
    rows = split_text(gzip.decompress((share / "dictd/gcide.dict.dz").read_bytes()), 32, row_count)
    problem = Problem(Transformer(), rows, create_adam(5e-3))
    problem.read_foreign_rows = lambda: split_text(read_foreign_text(data_directory), 32, row_count)
    cache_path = data_directory / "pretrained.npz"
    if not cache_path.exists():
        paths = sorted((share / "doc/python3.11/html/_sources").rglob("*.txt"))
        manual_rows = split_text(b" ".join(map(Path.read_bytes, paths)), 32, 65_536)
        np.savez(cache_path, **problem.train_weights(problem.initial_weights, manual_rows, 32))
    problem.initial_weights, problem.create_optimizer = dict(np.load(cache_path)), create_adam(1e-3)
    return problem


def create_recurrent_problem(data_directory, row_count):
    """An LSTM learns quotations from scratch, with SGD. The rule's constants were not tuned on it."""
    paths = sorted(
        path
        for path in (data_directory / "usr/share/games/fortunes").iterdir()
        if path.is_file() and not path.suffix
    )
    rows = split_text(b" ".join(map(Path.read_bytes, paths)), 16, row_count)
    return Problem(RecurrentNetwork(), rows, lambda parameters: torch.optim.SGD(parameters, 1.0, 0.9))


def create_least_squares_problem(_, row_count):
    """One task nearly reaches the optimum, whose loss is 0.01."""
    module, solution = Regression(nn.Linear(16, 1)), 0.3 * torch.randn(16, 1)
    inputs = torch.randn(row_count, 16) * torch.logspace(0, -1, 16)
    targets = inputs @ solution + 0.1 * torch.randn(row_count, 1)
    return Problem(module, torch.cat([targets, inputs], 1), create_adam(0.1))


def create_batch_norm_problem(_, row_count):
    """The inputs are small, so running_var must fall from 1 to about 0.01."""
    inputs = torch.randn(row_count, 16)
    targets = torch.tanh(inputs @ torch.randn(16, 8) / 2) @ torch.randn(8, 1) / 2
    rows = torch.cat([targets + 0.1 * torch.randn_like(targets), 0.2 * inputs], 1)
    module = Regression(nn.Linear(16, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 1))
    return Problem(module, rows, create_adam(3e-3))


PROBLEMS = {
    "text": create_text_problem,
    "recurrent": create_recurrent_problem,
    "least-squares": create_least_squares_problem,
    "batch-norm": create_batch_norm_problem,
}


def create_problem(name, data_directory, record_count=RECORD_COUNT):
    torch.set_num_threads(1)
    torch.manual_seed(0)
    return PROBLEMS[name](data_directory, HELD_OUT_COUNT + record_count)


def summarize_losses(losses):
    """The rebound is the largest rise of the loss, as a fraction of its fall from the start."""
    rebound = np.max(losses - np.minimum.accumulate(losses)) / max(losses[0] - min(losses), 1e-9)
    return {"initial_loss": round(losses[0], 4), "loss": round(losses[-1], 4), "rebound": round(rebound, 3)}
