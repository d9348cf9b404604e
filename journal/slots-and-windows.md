# Caches that are not a tree of shared blocks

Routers credit a prefix to an engine, and assume that any request can hit any part of it. Two kinds of engine break that.

## llama.cpp's slots

**The problem.** Fourteen streams on one warm opening were all credited with it, gathered on one of two live engines, and 13
were refused. Only one of them could hit, because a slot's prompt serves one request at a time.

| Option | Verdict |
|---|---|
| Learn from misses | It was in place. A miss shows only in the usage at an answer's end, long after the burst |
| Keep routers' credit, and let only the bridge price the truth | Not built. Routers value compute at three times waiting, so one engine would run about three requests ahead |
| Choose slots with `id_slot` | Not built. It would replace llama.cpp's own choice, which also restores prompts from the host's memory |
| Credit only idle prompts, and lend each to one request | **Chosen** |

A request takes a prompt over if it shares at least half of it. Below that llama.cpp saves the prompt first, so its session
keeps its credit, and the newcomer is priced as cold. Jobs in such a queue no longer wait for each other's blocks.

Credit now returns only as an answer ends, and an agent's next turn follows at once. So the bridge reports the credit and holds the
answer's last events for 20 ms. Of 600 turns sent with no pause to scripted engines, none moved.

Live, the 14 streams went 7 and 7 in one run and 6 and 8 in two others, with the model cut to four layers. The whole 30-layer model, on cores that were several times
oversubscribed, still had 7 refused and 10 of 72 turns moved. Round robin's last first token took 21 s there, so ten seconds could not be kept.

**Our own probe cost hits.** Claude Code's second turn missed all 2,800 tokens on a one-slot engine. The bridge's one-token
request to an idle scheduler was `[1]`, which begins every chat of that model. By our reading llama.cpp gives it a session's slot, and then
restores nothing over a slot whose whole content matches. With `/slots` as the probe, that turn hit.

## Hybrid models

**The problem.** vLLM hits at a position only if each sliding-window or recurrent group holds what precedes it. We followed
only full attention, so credit outlived the hit.

| Option | Verdict |
|---|---|
| Credit only chains that end in a whole window | Not built. By default vLLM keeps windows only where requests end or part, so a running answer would be credited and withdrawn with every block |
| Search below each evicted block | Not built. It is quadratic when a long prompt's windows go one by one |
| After evictions, cut chains back in one pass at the next probe | **Chosen.** It costs a pass over the blocks a few times a second, for hybrid models only |

Credit covers whole prefixes, so it cannot say that the middle of a credited chain will miss. That error remains.

Live vLLM 0.32 served 60 requests for nine prompts from a cache too small for them. The model had four layers, of which two were given a
window of 256 tokens. Before the change, 7 requests were credited and hit nothing. After it none was, and all 24 hits were credited.
One short prompt was credited with 112 tokens too many in both runs, which we did not look into.

## The rules in detail

A hybrid model hits only where its sliding windows or recurrent states are cached too. When vLLM evicts those, credit is cut
back to the last place where a hit is still possible. A prompt that leaves a credited one part of the way along may still miss.

llama.cpp keeps each prompt in a slot, and only one request at a time can use it. So a prompt is credited only while no request
has taken it over, and requests that arrive together on one opening spread over the engines.

A context window is another matter. llama.cpp's is that of one slot, and SGLang's is no more than its memory holds. A chat with no limit waits for a window within a sixteenth of the largest.

Under SGLang's `--allow-auto-truncate`, a prompt that was cut gets a 400, as does one within eight tokens of the limit. A stream that has begun, such as a batch's, ends with an error instead. An unstreamed batch is refused if its tokens together reach the limit and one of its texts has as many bytes.
