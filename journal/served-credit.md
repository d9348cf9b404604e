# Sessions that routers cannot render

## The problem

A router finds a session by hashing the tokens that it thinks the engine will see. One field rendered differently took
credit from 96% to 2%, and engines without events gave none. Nothing failed, but every turn was computed again.

## Options

| Design | Verdict |
|---|---|
| Match every engine's rendering | Needed for exact credit, but never complete: engines change, and some models have no template |
| Ask the engine's `/tokenize` | A second pass over every prompt in the engine's slowest process, and no help without events |
| Routers remember where they sent a prefix | Each router knows only its own requests, and nothing tells it of evictions |
| The bridge credits the router's own keys once the engine has served them | **Chosen.** One mechanism for wrong templates, images, adapters and engines without events, on the stream and lease that exist |

The first three were not built for this purpose.

## Ending that credit

We cannot tell which of the engine's blocks a request produced. But engines evict in order of use, and a request's
last blocks go first. So when a block leaves that was stored after a request arrived, that request and all before it have
gone or are going. It costs one map entry for each store event, and errs early by about an answer's length.

Served blocks hang below those that events show, in the same tree, and events take over any that they later name. So a
rightly rendered prompt keeps exact credit even if its answer outruns its events.

llama.cpp needs [a rule of its own](slots-and-windows.md). For other engines without events, only a miss shows an eviction. That is enough for affinity: a session whose blocks are gone loses nothing
by going back to the same engine. The five seconds do not hold there.

On live vLLM, later turns hit 85.3% of their tokens with the right template, 85.4% with a wrong one and 85.6% with none.

## Engines that ignore the salt

The trial sends one prompt twice under one salt, to show that hits are reported at all, and then under another. A live
llama.cpp failed it as expected. An engine that reports no hits counts as failing, since a miss then proves nothing.

Giving such an engine to the first tenant that comes would need no flag. But a restarted bridge would choose again over
the same cache, and two engines over one LMCache would choose differently. So the operator names the tenant.

Reading SGLang 0.5.23 showed that its own `/v1/messages` drops `cache_salt`. Engines are sent only completions and chats.

Withheld fields are matched by word and not by whole name, because engines keep adding variants, such as three
spellings of a data-parallel rank. A list of allowed fields would be safer, but would drop each new sampling option unseen.
