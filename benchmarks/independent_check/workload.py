"""The records of each job, and the model change that they must cause. Uses no product code.

`workload.py FILE` writes the initial model of a `mean` run.
"""

import dataclasses
import re
import sys
import unicodedata

import numpy as np
import safetensors.numpy

MARKER = "INDEPENDENTCHECKMARKER"  # In every text; no server may ever store it.
TENSOR_NAME = "record_sum"
TENSOR_LENGTH = 128
# A `mean` run also has float weights, a buffer, and copies of the weights. Only the copies are large enough
# to be quantized. They make the model two slices, and an update two chunks.
WEIGHTS_NAME, BUFFER_NAME, COPIES_NAME = "weights", "running_var", "copies"
WEIGHT_COUNT, COPY_COUNT = 16, 250_000
SAMPLED_COPY_INDEXES = [0, 1, 2, 3, 4, COPY_COUNT // 2, -2, -1]
OPTIMUM = np.linspace(1, 4, WEIGHT_COUNT)
BUFFER_RANGE = (1.0, 2.0)
OUTLIER_VALUE = 1e4  # Ten times the default limit of an update's root mean square.
WAVE_SECONDS = 40.0  # Jobs that start in one wave draw from one pool of shared records.
SLOW_START_SECONDS = 90.0  # A slow job keeps shared records queued for longer than a lease plus a takeover.
SLOW_START_FACTOR = 10
LONG_TASK_RECORD_COUNT = 45_000
LONG_TASK_DELAY_SECONDS = 55.0  # Before its submission. A rebase needs two rounds of the other members.
EXCLUDABLE_MODULUS = 16  # Exclusion lists hold only ids with the remainder 1, so no sampled record.


@dataclasses.dataclass(frozen=True)
class Profile:
    unique_count: int
    pool_count: int
    shared_count: int
    hot_count: int
    records_per_second: float
    update_record_count: int
    sampling_modulus: int  # The history holds one in this many tags and records; the model covers all.
    batch_seconds: float = 0.25

    @property
    def batch_size(self) -> int:
        return int(self.records_per_second * self.batch_seconds)


PROFILES = {
    "text": Profile(10_000, 24_000, 9_000, 300, 600.0, 1_500, 16),  # Raw text through the key service.
    "bulk": Profile(200_000, 400_000, 150_000, 3_000, 12_000.0, 30_000, 256),  # Already tagged.
    "crowd": Profile(40_000, 1_000_000, 8_000, 300, 300.0, 6_000, 256, 2.0),  # Shares records with "bulk".
}


@dataclasses.dataclass(frozen=True)
class Job:
    seed: int
    kind: str
    slot: int
    generation: int
    wave: int
    has_long_tasks: bool = False  # In a `mean` run, some of their updates are rebased.

    @property
    def update_record_count(self) -> int:
        return LONG_TASK_RECORD_COUNT if self.has_long_tasks else PROFILES[self.kind].update_record_count

    @property
    def name(self) -> str:
        return f"{self.kind}-{self.slot}-{self.generation}"

    @property
    def has_slow_start(self) -> bool:
        generator = np.random.default_rng([self.seed, self.slot, self.generation, 1])
        return self.kind != "crowd" and generator.random() < 0.2

    @property
    def has_outlier(self) -> bool:
        """In a `mean` run, its second task submits an outlier."""
        return (self.slot + self.generation) % 3 == 1

    @property
    def has_blocked_loop(self) -> bool:
        """Its first task blocks the event loop until the lease has expired, and then submits."""
        return self.kind == "bulk" and (self.slot + self.generation) % 4 == 2

    @property
    def tokens_per_record(self) -> int:
        """0 if the trainer states no tokens."""
        return 10 * (self.slot % 3)

    def generate_record_ids(self) -> np.ndarray:
        """Return uint64 ids, some repeated. A third of the jobs hold shared records only."""
        profile = PROFILES[self.kind]
        generator = np.random.default_rng([self.seed, self.slot, self.generation])
        pool_start = (self.wave + 1) << 20
        parts = [
            np.arange(profile.hot_count),
            pool_start + np.arange(profile.hot_count),
            pool_start + generator.integers(0, profile.pool_count, profile.shared_count),
            pool_start - (1 << 20) + generator.integers(0, profile.pool_count, profile.shared_count // 4),
        ]
        is_alone = (
            self.has_blocked_loop and self.slot % 2 == 0
        )  # Nobody takes over, so its task is recovered.
        parts = [] if is_alone else parts
        if generator.random() < 2 / 3 or is_alone:
            unique_start = ((self.slot + 1) << 36) + (self.generation << 20)
            parts.append(unique_start + np.arange(int(profile.unique_count * generator.uniform(0.1, 2))))
        record_ids = generator.permutation(np.concatenate(parts)) + ((self.kind != "text") << 50)
        return record_ids.astype(np.uint64)

    def generate_exclusion_list(self, list_seed: int) -> np.ndarray:
        """Return a third of the excludable records of this job, and of its slot's next one in this wave."""
        jobs = self, dataclasses.replace(self, generation=self.generation + 1)
        record_ids = np.union1d(*(select_excludable_ids(job.generate_record_ids()) for job in jobs))
        return np.random.default_rng(list_seed).choice(record_ids, len(record_ids) // 3, replace=False)


def format_text(record_id: int, form: str = "NFC") -> str:
    """A sentence that is long enough to be one passage in any document."""
    return unicodedata.normalize(form, f"Record {record_id} {MARKER} caf\u00e9 \ud55c in many documents.")


def parse_segment(text: str) -> list[int]:
    """Return the ids of the consecutive sentences in `text`, which must have nothing else."""
    record_ids = list(map(int, re.findall(r"\d+", text)))
    if not record_ids or text.strip() != " ".join(map(format_text, record_ids)):
        raise ValueError(f"{text!r} is not a sequence of whole records after NFC")
    return record_ids


def mix_bits(values: np.ndarray) -> np.ndarray:
    """The SplitMix64 finalizer, which is a bijection."""
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return values ^ (values >> np.uint64(31))


def compute_delta(record_ids: np.ndarray) -> np.ndarray:
    """Element 0 counts the records; each record adds a 31-bit hash to one other element."""
    hashes = mix_bits(record_ids + np.uint64(1))
    delta = np.zeros(TENSOR_LENGTH, np.int64)
    indexes = 1 + hashes % np.uint64(TENSOR_LENGTH - 1)
    np.add.at(delta, indexes.astype(np.int64), (hashes >> np.uint64(33)).astype(np.int64))
    delta[0] = len(record_ids)
    return delta


def create_mean_model() -> dict[str, np.ndarray]:
    return {
        TENSOR_NAME: np.zeros(TENSOR_LENGTH, np.int64),
        WEIGHTS_NAME: np.zeros(WEIGHT_COUNT, np.float32),
        BUFFER_NAME: np.ones(WEIGHT_COUNT, np.float32),
        COPIES_NAME: np.zeros((COPY_COUNT, WEIGHT_COUNT), np.float32),
    }


def summarize_copies(values: np.ndarray) -> np.ndarray:
    """Return some copies, then the mean of all. That is linear, so it applies to models and to deltas."""
    copies = values.reshape(COPY_COUNT, WEIGHT_COUNT)
    return np.vstack([copies[SAMPLED_COPY_INDEXES], copies.mean(axis=0, dtype=float)]).astype(np.float32)


def compute_float_deltas(model: dict[str, np.ndarray], is_outlier: bool) -> dict[str, np.ndarray]:
    """Go half of the way to a noisy optimum, so a rule that sums concurrent updates diverges."""
    generator = np.random.default_rng()
    step = (OPTIMUM + generator.normal(0, 0.1, WEIGHT_COUNT) - model[WEIGHTS_NAME]) / 2
    step += OUTLIER_VALUE * is_outlier
    buffer_step = generator.uniform(*BUFFER_RANGE, WEIGHT_COUNT) - model[BUFFER_NAME]
    deltas = {WEIGHTS_NAME: step, BUFFER_NAME: buffer_step, COPIES_NAME: np.tile(step, (COPY_COUNT, 1))}
    return {name: delta.astype(np.float32) for name, delta in deltas.items()}


def sample_record_ids(record_ids: np.ndarray, kind: str) -> list[int]:
    return record_ids[record_ids % np.uint64(PROFILES[kind].sampling_modulus) == 0].tolist()


def select_excludable_ids(record_ids: np.ndarray) -> np.ndarray:
    return record_ids[record_ids % np.uint64(EXCLUDABLE_MODULUS) == 1]


if __name__ == "__main__":
    safetensors.numpy.save_file(create_mean_model(), sys.argv[1])
