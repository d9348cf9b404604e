# Telling reasoning from text, without guessing

An earlier answer's `</think>` either ends reasoning, which the template should drop, or is a mention, at which it must not cut. Five rounds of rules about quotes, backticks and
spaces each moved the hole: [one](bugs/bare_tag_cuts_answer.md) way cut answers, and [the other](bugs/inline_reasoning_leaks_into_answer.md) showed stale reasoning. The text does not hold the answer, but the engine does.

| Option | Why not |
|---|---|
| Parse reasoning in the router, so that no text has any | With a prompt that opens the thought, text that comes first is either reasoning or an answer after none. Holding it back ends streaming |
| Always treat text as text | Stock vLLM has no parser, and every turn's reasoning would stay in the prompt |
| One declared bit, parser or none | Without a parser, a model that never thinks would have each single mention cut. Whether the prompt opens a thought matters too |
| Ask for both, with a flag for engines that cannot say (chosen) | |

SGLang lists its parser. vLLM does not, but refuses `thinking_token_budget` without one, before it looks at the prompt. A prompt with an impossible token makes the trial take no step, and a budget that is no number shows whether
the release knows the field. Three renderings show whether the prompt opens a thought always, by default or on request. The answer travels in the offer, so a mixed fleet gets a wording for each kind.
An engine that says nothing is taken to have reasoning only in text that begins with the opening tag, which loses no other text.

On live vLLM 0.32 with Qwen 3.6's template and no parser, an answer with 50 words of reasoning gave the same 46 tokens as one without.
With a parser, a mention got a false 400 at first: vLLM's `/tokenize` ignores `reasoning_content`, which its chats take, so the bridge's check saw a cut that would not happen. The check now sends both names.

**Several closing tags.** These first got a 400 that asked for a parser. An independent test (by a model) showed that this ends a Claude Code session once its model mentions the tag, and that the remedy
decides nothing better: vLLM 0.32's `qwen3` and `deepseek_r1` parsers both end reasoning at the first tag, even a quoted one. So the router does too, and escapes the later ones.

**Cost.** Reasoning that quotes its own closing tag has its rest shown as text, with a parser or without.
The request's own switch first stood for that of earlier turns, which [cut answers](bugs/thinking_switched_on_cuts_answer.md). The router now writes the opening tag into the answer.
A vLLM with `--reasoning-config` and no parser is taken to have one, which also only keeps text.

## The rules in detail

| `--engine-reasoning` | Found if | Effect |
|---|---|---|
| `parsed` | The engine has a parser | No text is reasoning |
| `tagged` | It has none, or does not say | Text that begins with `<think>` or Gemma's `<\|channel>thought` is reasoning |
| `opened` | It has none, and its prompt ends with `<think>` | The same, and the router begins each answer with that tag while thinking is on |
