"""Trains a tiny model that reasons and calls tools in three parsers' formats.

    python bench/live/parrot.py FOLDER      # with PyTorch and Transformers, as beside vLLM

No small public model does that reliably. This one learns a few answers by heart, each with words
that it draws at random, so that two sampled answers seldom agree.
"""

import importlib
import itertools
import sys
from collections.abc import Iterator

CITIES = ["Zürich", "東京 🗼", "Lyon"]
NOTES = ["a < b [1]", "naïve 😀 {x}", "dry"]
THOUGHT = "<think>\nThey ask of CITY.\n\nIf x < 3, it is NOTE. Then EN ends.\n</think>\n\n"
TEXT = 'In CITY it is <b>NOTE</b>.\n\n{"name": "no"} [so(x=1)] EN or END now, and more.'
ARGUMENTS = [
    ("weather", '{"city": "CITY", "days": 3}'),
    ("note", '{"text": "NOTE"}'),
    ("note", '{"text": "NOTE"}'),
]
CALLS = {
    "hermes": "\n".join(
        f'<tool_call>\n{{"name": "{name}", "arguments": {arguments}}}\n</tool_call>'
        for name, arguments in ARGUMENTS
    ),
    "qwen3_coder": "<tool_call>\n<function=weather>\n<parameter=city>\nCITY\n</parameter>\n"
    "<parameter=days>\n3\n</parameter>\n</function>\n</tool_call>"
    + "\n<tool_call>\n<function=note>\n<parameter=text>\nNOTE\n</parameter>\n</function>\n"
    "</tool_call>" * 2,
    "pythonic": '[weather(city="CITY", days=3), note(text="NOTE"), note(text="NOTE")]',
}
#: By the user's message.
ANSWERS = {
    "text": TEXT,
    "thought": THOUGHT + TEXT,
    "hermes": THOUGHT + CALLS["hermes"],
    "hermes after text": THOUGHT + "I will look.\n" + CALLS["hermes"],
    "qwen3_coder": THOUGHT + CALLS["qwen3_coder"],
    "qwen3_coder after text": THOUGHT + "I will look.\n" + CALLS["qwen3_coder"],
    "pythonic": CALLS["pythonic"],
}
TEMPLATE = (
    "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}<|im_end|>\n{% endfor %}"
    "<|im_start|>assistant\n"
)


def examples() -> Iterator[tuple[str, str]]:
    """The first of each list is the likeliest, so that a greedy answer meets no tie."""
    choices = itertools.product(ANSWERS.items(), [CITIES[1], *CITIES], [NOTES[1], *NOTES])
    for (question, answer), city, note in choices:
        prompt = f"<|im_start|>user\n{question}<|im_end|>\n<|im_start|>assistant\n"
        yield prompt, answer.replace("CITY", city).replace("NOTE", note) + "<|im_end|>"


def train(folder: str) -> None:
    torch, tokenizers, hf = map(importlib.import_module, ["torch", "tokenizers", "transformers"])
    torch.manual_seed(0)
    texts = ["".join(example) for example in examples()]
    vocabulary = tokenizers.ByteLevelBPETokenizer()
    # Other characters then take a token for each byte.
    plain = [text.encode("ascii", "ignore").decode() for text in texts]
    vocabulary.train_from_iterator(plain, 400, special_tokens=["<|im_end|>", "<|im_start|>"])
    vocabulary.add_tokens(["<think>", "</think>", "<tool_call>", "</tool_call>"])
    tokenizer = hf.PreTrainedTokenizerFast(
        tokenizer_object=tokenizers.Tokenizer.from_str(vocabulary.to_str()),
        eos_token="<|im_end|>",
        pad_token="<|im_end|>",
        chat_template=TEMPLATE,
    )
    sizes = {"hidden_size": 128, "intermediate_size": 256, "num_hidden_layers": 2}
    sizes |= {"num_attention_heads": 2, "vocab_size": len(tokenizer), "eos_token_id": 0}
    model = hf.LlamaForCausalLM(hf.LlamaConfig(**sizes))
    data, steps = tokenizer(texts, padding=True, return_tensors="pt"), 700
    labels = data.input_ids.masked_fill(data.attention_mask == 0, -100)
    optimiser = torch.optim.AdamW(model.parameters())
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimiser, 4e-3, total_steps=steps)
    for _ in range(steps):
        rows = torch.randint(len(texts), [8])
        loss = model(data.input_ids[rows], labels=labels[rows]).loss
        optimiser.zero_grad()
        loss.backward()
        optimiser.step()
        schedule.step()
    print(f"loss {loss.item():.3f}")
    model.save_pretrained(folder)
    tokenizer.save_pretrained(folder)


if __name__ == "__main__":
    train(sys.argv[1])
