# The client API's finer rules

[The manual](../docs/api.md) has what a client acts on. These are the mechanisms and corner cases behind it.

## What engines cannot honour

When the model runs on real engines, the following are refused too. Stand-ins accept them, since they cannot change a stand-in's answer.

| Refused | Unless |
|---|---|
| `thinking.budget_tokens` on SGLang, llama.cpp and vLLM before 0.34 | It is at least `max_tokens` minus one, as Claude Code's is, so that it would never take effect. A later vLLM takes any budget, with `--reasoning-parser` |
| On SGLang and llama.cpp, the fields of vLLM's that they lack: `thinking_token_budget`, `structured_outputs` and `include_stop_str_in_output`, and on llama.cpp also `min_tokens`, `repetition_penalty`, `stop_token_ids` and `skip_special_tokens: false` | |
| A custom tool's grammar, which no engine enforces | |
| A provider's web search | `tool_choice` rules it out |
| On llama.cpp, Responses input that ends with a finished answer, which that engine would continue | |
| On vLLM, an answer of gpt-oss to continue, since that engine would begin another | |
| `structured_outputs` beside tools that the model may choose to call | It is a `structural_tag` |
| A format for an answer that is continued, since engines would begin the JSON again | |
| `safeguards`, a check that only Anthropic runs | |

Two different tools that would reach the model under one name are refused, such as `b` in the namespace `a` and a plain `a__b`.
A request whose only tool is a web search, or that offers one and requires a call, is refused on stand-ins as well.
So is a request with a text or a tool call that the model's [chat template would leave out](../docs/prompts.md#messages-and-responses).

## Formats and calls

If a model makes several calls, the first is streamed and the others follow whole. A call's id holds its engine's, and has a random ending. So it is unique
in the conversation, and the engine gets its own id back. It has only letters, digits, `_` and `-`, since some clients replace other characters. Stand-ins never call tools.

Some parsers take the continuation of a text for reasoning. A stream therefore holds back such reasoning, and gives it as reasoning
if text follows, and otherwise as the text. What is held back can be the whole answer, as with DeepSeek-R1's parser, and it then comes in one piece at the end.

An answer that an engine breaks off, or ends for a reason that the router does not know, is an error. One that
ends in the middle of a call's arguments, or at its limit just before them or, unstreamed, anywhere after a call, counts as having reached its length. A message gives
arguments that are not a JSON object as `{"INVALID_JSON": "the text"}`. If their start has already been streamed, the stream ends with an error instead.
A response does the same for `tool_search`. It is a 502 if a custom tool's input cannot be read from the model's JSON, and a cut one has an empty input.

An answer that may have been cut in a call ends with `max_tokens` or `incomplete`. That includes one that meets a stop sequence after a call has begun, unless a stream has had text since the call, or [the engine's tokens](../docs/engines.md#calls-that-were-cut) show that the model had closed it.

Engines hold a whole answer to a JSON format, which would rule out every call. So if the model may call tools, it is offered one more,
`final_answer`, whose arguments have the format's schema, and it must call some tool. The client gets that call as the answer's text, and
any other text as reasoning. If the engine lets the model finish without a call, or its parser changes an argument's type or fixed value, the answer is a 502. A forced call has no text, so it is not bound.

This also holds for a chat completion with `tools`, a `tool_choice` that is `auto` or absent, and a schema or choices in `response_format`, `structured_outputs`, `guided_…` or `json_schema`.
The router then writes the response, without the engine's extra fields. It gets a 400 with a regex, a grammar, `n` above 1, `logprobs`, `prompt_logprobs`, `echo`, a `return_…` switch,
`continuous_usage_stats`, `use_beam_search` or `continue_final_message`.

An engine with no reasoning parser also holds a model's thinking to a format.

## Streams

A stand-in's `completion_tokens` includes the tokens that a `stop` string cut.

```console
$ curl -N http://127.0.0.1:8000/v1/completions -d '{"prompt": "Hello", "max_tokens": 2, "stream": true}'
id: 1528c85a…:1
data: {"id":"cmpl-…",…,"choices":[{"index":0,"text":"588d9c52 ","logprobs":null,"finish_reason":null}]}

id: 1528c85a…:2
data: {"id":"cmpl-…",…,"choices":[{"index":0,"text":"3e5f6f2a ","logprobs":null,"finish_reason":null}]}

id: 1528c85a…:2
data: {"id":"cmpl-…",…,"choices":[{"index":0,"text":"","logprobs":null,"finish_reason":"length"}]}

data: [DONE]
```

A token is held back for as long as it might be the start of a `stop` string, and the status 200 is sent only with the first token that can be released.
The tokens that a `stop` string cuts off still get events, with empty text.

A stream gets its tokens in batches, up to 0.1 s late, which saves CPU. A router that is
short of CPU doubles that. First tokens do not wait, nor does the last of a stand-in's `max_tokens`. `--token-batch-ms` sets the interval, and 0 sends every token at once.

The digest covers the endpoint, model, tenant, salt, prompt tokens, `max_tokens` and `stop`. It does
not depend on how the JSON is spelt. The id of another request gets a 400, as does `Last-Event-ID`
without `stream`. If the model's template prints the date, the digest ends with the day, so a stream that is resumed after midnight keeps its prompt.

The events that open a message or a response have no id, and a resumed stream does not repeat them. In the
Responses format, the closing events hold the whole text. After a resume they are therefore sent only once a worker has
also decoded the earlier tokens again.

## Refusals

A 429 or 503 names its [cause](../docs/operations.md#when-something-is-wrong), and is safe to send again to any
router. Its `retry-after-ms` header gives a wait of 50 ms or more, plus a random extra of up to half as much, which is never over 5 s.
The sum is at most 60 s, because Claude Code gives up at a longer one, so a client that is far past a limit may be refused again.
`Retry-After` gives the same wait, rounded up to seconds. The `openai` and `anthropic` SDKs follow these.

A large body's passage to its engine counts towards the ten seconds.

## Connections

| What | Limit | Past it |
|---|---|---|
| Open connections (`--max-connections`) | 100,000, or one for each 256 KiB of memory if that is fewer. The limit on open files can lower it further | The router closes idle connections of the tenant that has the most, the longest idle first. A 429 over HTTP/1.1 closes its own |
| Their memory (`--request-mib`) | A third of memory, up to 24 GiB. It covers buffers, the body, parsing, the prompt and the unread answer. Memory that is needed only briefly counts up to twice, because the allocator does not release it at once. Once half is in use, freed memory goes back to the system at once | 429 |
| An HTTP/2 body whose request has yet to be let in | 1 MiB, which counts towards its tenant's memory. On a connection with over 100 streams, 2 KiB while the router is short of CPU, and for 5 s more. Bodies whose keys are still being checked count as one tenant's | Flow control keeps the rest with the client. If the memory is full, 429 |
| The waits to be read, parsed and tokenised | The request's deadline, or 0.25 s in an [overload](../docs/architecture.md#overload). Tenants take turns | 429 |
| HTTP/1.1 requests that a router has not even had time to read | As many as it can read in 3 s | New connections are closed at once, whatever their tenant. Without TLS they are sent a 429 first, which a client that is still writing can miss |
| Refusals that wait for an HTTP/2 client's window | 16 on each connection, and 8,192 more on all together. One tenant may take seven eighths of those that others leave, and all clients without a valid key count as one | The stream is reset |

A router keeps a quarter of its limit on open files (`ulimit -n`) for nodes, probes and files. That reserve is at least 512, or half of a
very small limit, and at most 32,768. Together these rules let a single tenant have about 60% of `ulimit -n` in open requests.

Cancelled, refused or malformed requests never end an HTTP/2 connection. But after a 429, a router resets the rest of a long upload with `NO_ERROR` in two cases:

- The connection has over 100 streams open. HAProxy drops its client at such a reset, so keep its default of 100.
- The router is short of CPU, and that tenant has 100 refused uploads under way, or this one has gone on for 3 s. A client behind HAProxy that is still writing can then miss its 429, which is a [known issue](../README.md#known-issues).

On SIGTERM a router stops accepting, closes idle connections and finishes the requests in flight. An HTTP/2 connection gets its `GOAWAY` when its answers have ended, or when it sends another request. Python's `h2` would lose its running answers to one, so a client whose `User-Agent` names Python, with no proxy's headers, is served for a tenth of the drain, and then gets 503 until its answers have ended. An HTTP/2 client that has just had an answer gets up to 30 s to read its end and close. Give the router `--drain-s` and
a few seconds more before it is killed.
