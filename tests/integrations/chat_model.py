"""A tiny random chat model with a tokenizer of one token per character."""

import tokenizers
import transformers

CHAT_TEMPLATE = (
    "{% for message in messages %}<{{ message.role }}>{% if message.role == 'assistant' %}"
    "{% generation %}{{ message.content }}{{ eos_token }}{% endgeneration %}"
    "{% else %}{{ message.content }}{{ eos_token }}{% endif %}{% endfor %}"
    "{% if add_generation_prompt %}<assistant>{% endif %}"
)


def create_tokenizer():
    vocabulary = {chr(index): index for index in range(128)}
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [])),
        pad_token="\0",
        eos_token="\2",
        chat_template=CHAT_TEMPLATE,
    )


def create_chat_model():
    transformers.set_seed(0)
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
    return transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=128, **sizes))


def list_sequences(batch):
    """Return the ids and the labels of each sequence of a padded or packed batch."""
    sequences = []
    for row, (ids, labels) in enumerate(zip(batch["input_ids"], batch["labels"], strict=True)):
        length = int(ids.count_nonzero())
        starts = [0]
        if "position_ids" in batch:
            starts = (batch["position_ids"][row, :length] == 0).nonzero().flatten().tolist()
        for start, end in zip(starts, [*starts[1:], length], strict=True):
            sequences.append((ids[start:end].tolist(), labels[start:end].tolist()))
    return sequences
