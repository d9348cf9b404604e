# The client API: resuming streams, and what a connection costs

Figures are from `bench/run api` on a shared 32-core machine with a load average of 22 to 88. Trust
ratios within a run, and not differences under about 15%.

## Resuming a stream that has stop strings

An event's id is a digest and a count of tokens, and the router that resumes has nothing else. A stop
string makes that hard, since it may span tokens and the text before it must be held back.

| Option | Why not |
|---|---|
| Hold back bytes, as engines do | A count of tokens no longer says what text the client has |
| Hold back whole tokens, and scan from the start on a resume | Exact, but at 50 tokens a second a resume after 500 tokens waits 10 s |
| Hold back whole tokens, and go on from the count | Misses the stop if the break falls among the last events, and then runs on to `max_tokens` |

We hold back whole tokens, give every generated token an event (empty past the cut), and on a resume
scan again as many tokens as the longest stop string can touch. A property test resumes after every
event, with stop strings cut from the answer itself, and requires the same events as an unbroken stream.

The finish reason has its own event. On the last token's event, as vLLM sends it, a stream resumed
after that token would have no finish reason, or a second copy of the token. That resume also asks a
worker for one token and discards it, because only a worker can say how much was cached.

The digest is built from the prompt's last block key, not from the body. It costs one small hash
however long the prompt is, and ignores how the JSON is spelt.

## The read buffer: a wrong guess

hyper keeps a read buffer for each connection, which grows to about 400 KB. We capped it at 32 KiB for
the sake of 50,000 open streams, and expected to pay for the extra reads. Three interleaved runs each:

| Buffer, KiB | CPU-ms, 134 KB chat | CPU-ms, 977 KB chat | KB an open stream of the 134 KB chat |
|--:|--:|--:|--:|
| 16 | 0.29 to 0.35 | 2.4 | |
| 32 | 0.31 to 0.33 | 2.2 to 2.5 | 275 |
| 64 | 0.30 to 0.31 | 1.9 to 2.5 | 334 |
| 128 | 0.30 to 0.34 | 2.0 to 2.1 | |
| 400 | 0.29 to 0.34 | 2.2 to 2.5 | 332 |

No difference in CPU rose above the noise, so 32 KiB stayed. The options differ only in
`BUFFER_BYTES` in `http.rs`. A server of our own could read straight into the body and save its one
copy, but in a profile over TLS all copying in user space was 8% of a request. These runs used glibc's
allocator. With mimalloc and huge pages, the same stream takes 373 KB.

## Tokens cost more than prompts

We designed for prompts, and formatted events from precomputed parts to make tokens cheap. With free
decoding they are: 0.1 µs each. A paced token cost 17 to 21 µs, since each had a write of its own. At
40,000 requests a second, 200 tokens each would take about 140 cores, against 11 for the prompts. The
profile was 56% kernel and otherwise flat, and formatting was not among its first 60 entries.

Only fewer writes could help, and that means delay. With over 256 streams open, a stream now rests for
50 ms after each write, and tokens that arrive meanwhile do not wake its task.

| CPU a token, µs | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| A write a token (`--token-batch-ms 0`) | 18.9 | 20.9 | 17.2 |
| A write at most every 50 ms | 10.7 | 12.7 | 10.4 |

That is 1.7 times less, with 20 writes a second at most in place of 50. The first token is never held,
and a quiet router holds none. Both ways remain, because an operator who cares about the gap between
tokens more than about cores should be able to choose.

Each token still crossed the worker's link and a channel on its own, and with 1,000 workers no two shared a
packet. We thought of reading such links lazily, but the kernel would still wake the router for each packet,
and a first token on the same link would wait. So a job now tells its worker how long tokens may wait
(1e79b70), and the router batches only for engines. A worker's batches leave together, on a beat of its own:
on the shared clock's beat, all the workers of a machine would write to the router at the same instant.

| µs a token, 1,000 workers, runs a few minutes apart | Ours | sglang-router in the same run |
|---|--:|--:|
| Batched at the router | 13.7 | 23.2 |
| Batched at the worker | 10.5 | 18.8 |

Two thirds of what is left is in system calls, and half of that is the write to the client. One I/O thread in
place of four gave 8.7, as fewer wake each other.

## Refusing a body that is still being sent

Simple clients write a whole request before they read. If the router answers 401 or 413 and closes
with input unread, the kernel resets the connection, and the client sees a network error in place of
the cause. So the router reads and discards for up to 5 s after its last response. The tests send
twice the limit in that way, sized and chunked.

## One tenant's flood

The first version had one queue for tokeniser threads and one budget for bodies, freed when the body
was dropped. Reading it against a field report, where one client's oversized prompts shut out all the
others, showed two faults. One tenant could fill either, and a long stream kept its prompt after its
body's share was freed. [What runs out in a router](router-resources.md) has the design that followed.

## Two mistakes in the benchmark

It first showed a p99 of 51 ms for small chats beside cold ones, which looked like tokenising on an I/O
thread. But those chats also waited for workers that were busy with the cold prompts. A probe that
needs no worker showed 2.7 ms on the same build. It also showed 0.5 µs a paced token, because
`--speed 1000` multiplies the decoding pace too, and the streams were not paced at all.

## What is left of a token

At 1,000 workers a token costs 9.0 to 10.7 µs, against 19 to 22 for sglang-router: a ratio of 1.8 to 2.2 in six
runs, where the target is 2. The kernel has 65% of it, and the threads that follow reports 9%. The rest is flat, with nothing over 8% of
user time, and looks like cache misses on a stream that last ran 50 ms ago.

| Option | Outcome |
|---|---|
| One flat write in place of hyper's `writev` of three pieces | 10.1 to 11.9 µs against 9.8 to 11.0. Dropped |
| Batch at the router those streams that began while it was quiet | Not built. They are an eighth of the benchmark's, so about 4% by the figures above |
| A longer interval, or batching from fewer streams | Not taken. It would meet the target by making clients wait |

## What a request's cost depends on

Tool calls cost the most for their size, since the template runs in full. A worker's cost for a hit grows with the prompt,
because it verifies every block that it uses. A stream keeps its prompt, so that another worker can finish it.

The 36,000-token chat may have become dearer between 674b11b and 4998ff3. In three alternating runs on a busy machine it took 0.16 to 0.23 ms before, and 0.22 to 0.27 ms after.

A 144 KB chat of Rust source cost the router 0.30 ms plain, 0.67 ms as `gzip -6` (40 KB) and 0.53 ms as `zstd -3` (44 KB). The bytes
saved take 8 ms at 100 Mbit/s, so compression pays over the internet and not within a data centre.

## The benchmarks did not check answers

The router's benchmark had workers that gave every prompt the same token, so a wrong memo would only have
looked fast. They now answer with a hash of what they were sent, and the client tokenises a sample whole
(1926215). Given another tokeniser than the router's, the client fails at once.

## The rules in detail

A token is held back for as long as it might be the start of a `stop` string, and the status 200 is sent only with the first token that can be released.
The tokens that a `stop` string cuts off still get events, with empty text.

The digest covers the endpoint, model, tenant, salt, prompt tokens, `max_tokens` and `stop`. It does
not depend on how the JSON is spelt. The id of another request gets a 400, as does `Last-Event-ID`
without `stream`. If the model's template prints the date, the digest ends with the day, so a stream that is resumed after midnight keeps its prompt.

The events that open a message or a response have no id, and a resumed stream does not repeat them. In the
Responses format, the closing events hold the whole text. After a resume they are therefore sent only once a worker has
also decoded the earlier tokens again.

A 429 or 503 names its cause, and is safe to send again to any
router. Its `retry-after-ms` header gives a wait of 50 ms or more, plus a random extra of up to half as much, which is never over 5 s.
The sum is at most 60 s, because Claude Code gives up at a longer one, so a client that is far past a limit may be refused again.
`Retry-After` gives the same wait, rounded up to seconds. The `openai` and `anthropic` SDKs follow these.

A router that has just started holds a completion for up to 3 s while it catches up with the workers, and
then gives a 503. From 10 s after its start it answers even if it is not ready.

A stand-in's text ends where a `stop` string begins, and `completion_tokens` includes the tokens that were cut.
