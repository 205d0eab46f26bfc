"""Problems in which a pretrained language model learns Debian's dict-gcide, on a GPU if there is one.

A problem's name is a key of MODEL_NAMES. It trains all weights, unless it has the suffix `-lora`. distilgpt2
uses BF16 autocast, unless it has the suffix `-f32`. `pythia3m` is Pythia-14M with only the most frequent
tokens of the texts, since 92% of that model's weights are embeddings.
"""

import gzip

import problems
import torch

MODEL_NAMES = {
    "distilgpt2": "distilbert/distilgpt2",
    "pythia14m": "EleutherAI/pythia-14m",
    "pythia3m": "EleutherAI/pythia-14m",
}
ROW_TOKEN_COUNT = 24
_DISTILGPT2_HELD_OUT_COUNT = 256
_KEPT_TOKEN_COUNT, _KEPT_FOREIGN_TOKEN_COUNT = 7680, 512
_TEXT_START, _MIN_TEXT_BYTES, _MAX_BYTES_PER_ROW = 10**6, 2 * 10**6, 100
_FOREIGN_TEXT_BYTES = 500_000


class LanguageModel(torch.nn.Module):
    def __init__(self, model, use_autocast):
        super().__init__()
        self.model, self.use_autocast = model, use_autocast

    def forward(self, rows):
        rows = rows.to(self.model.device)
        with torch.autocast(rows.device.type, torch.bfloat16, enabled=self.training and self.use_autocast):
            return torch.stack([self.model(part, labels=part).loss for part in rows.split(32)]).mean()

    def state_dict(self):
        return {name: value.detach() for name, value in self.named_parameters() if value.requires_grad}

    def named_buffers(self):
        return []


def reduce_vocabulary(model, rows, foreign_rows):
    """Remove the embeddings of rare tokens, and return the rows with token 0 in their place."""
    frequent_tokens = [
        part.ravel().bincount(minlength=model.config.vocab_size).topk(count).indices
        for part, count in ((rows, _KEPT_TOKEN_COUNT), (foreign_rows, _KEPT_FOREIGN_TOKEN_COUNT))
    ]
    tokens = torch.cat([torch.zeros(1, dtype=torch.long), *frequent_tokens]).unique()
    new_numbers = torch.zeros(model.config.vocab_size, dtype=torch.long)
    new_numbers[tokens] = torch.arange(len(tokens))
    for embeddings in (model.get_input_embeddings(), model.get_output_embeddings()):
        embeddings.weight.data[: len(tokens)] = embeddings.weight.data[tokens]
    model.resize_token_embeddings(len(tokens))
    return new_numbers[rows], new_numbers[foreign_rows]


def create_problem(name, data_directory, record_count):
    import peft
    import transformers

    torch.set_num_threads(1)
    torch.manual_seed(0)
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    name, _, suffix = name.partition("-")
    model = transformers.AutoModelForCausalLM.from_pretrained(MODEL_NAMES[name], dtype=torch.float32)
    tokenizer = transformers.AutoTokenizer.from_pretrained(MODEL_NAMES[name])

    def split_rows(data, max_count):
        tokens = torch.tensor(tokenizer(" ".join(data.decode(errors="replace").split()))["input_ids"])
        rows = tokens.unfold(0, ROW_TOKEN_COUNT, ROW_TOKEN_COUNT)
        return rows[torch.randperm(len(rows))][:max_count]

    row_count = problems.HELD_OUT_COUNT + record_count
    data = gzip.decompress((data_directory / "usr/share/dictd/gcide.dict.dz").read_bytes())[_TEXT_START:]
    rows = split_rows(data[: max(_MIN_TEXT_BYTES, _MAX_BYTES_PER_ROW * row_count)], row_count)
    has_foreign_text = name != "distilgpt2"
    foreign_rows = has_foreign_text and split_rows(
        problems.read_foreign_text(data_directory)[:_FOREIGN_TEXT_BYTES], row_count
    )
    if name == "pythia3m":
        rows, foreign_rows = reduce_vocabulary(model, rows, foreign_rows)
    if suffix == "lora":
        options = {"target_modules": "all-linear", "fan_in_fan_out": name == "distilgpt2"}
        model = peft.get_peft_model(model, peft.LoraConfig(r=16, lora_alpha=32, **options))
    use_autocast = name == "distilgpt2" and suffix != "f32"  # BF16 raises Pythia's loss by 0.1.
    model = LanguageModel(model.to("cuda" if torch.cuda.is_available() else "cpu"), use_autocast)
    problem = problems.Problem(model, rows, problems.create_adam(1e-3 if suffix == "lora" else 1e-4))
    if name == "distilgpt2":
        problem.held_out_rows = problem.held_out_rows[:_DISTILGPT2_HELD_OUT_COUNT]
    problem.read_foreign_rows = lambda: foreign_rows
    return problem
