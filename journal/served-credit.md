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

The first rule assumed that we cannot tell which of the engine's blocks a request produced. Engines evict in order of use, so when a block
left the GPU that was stored after a request arrived, that request and all before it lost their credit. On four scripted SGLangs with host
memory, later turns then hit 54% of their tokens, against 94% for prompts that routers can key.

Reading every removal that vLLM 0.36 and SGLang 1.0.1 publish showed that most are not the loss that the rule took them for:

| Removal | What it means |
|---|---|
| From the GPU, with a copy on the host (both) | Nothing is lost |
| From the host, with a copy on the GPU (SGLang reclaims duplicates) | Nothing is lost |
| Of one of two copies on the GPU (vLLM) | Nothing is lost |
| Of the name of a large block's start, as the block fills (vLLM, hybrid models) | Nothing is lost. The name is seconds old, so this ended everyone's credit |
| Of an answer's blocks, which vLLM by default does not copy to the host. Of blocks that SGLang's selective policy never copied | Those are lost, but older prompts live on |
| With an `ownership`, or `REMOTE`, or from disk | A tier that earns no credit |

| Design | Verdict |
|---|---|
| Keep the rule, and count copies in both memories | Cures the scripted case, but not real vLLM, whose answers have no copies |
| Have the engine return the prompt's ids | Exact, but a long array with every answer, and no help for images, which ids do not tell apart |
| Label requests with `session_id`, which the newest events repeat | Only in the newest releases, and SGLang gives sessions a meaning of its own |
| Find the prompt by its length | **Chosen** |

The first guess was wrong: we can nearly always tell. An engine stores a prompt's last blocks in one event, which ends within a block of
the `prompt_tokens` in its answer. The mirror keeps the shape of all chains without their tokens, and a prompt follows the run that ends
there. If several do, it follows all and takes the least. Its credit shrinks in proportion as the run does, in whatever order the engine
evicts, and ends once nothing that was stored for it is left. Earlier turns' records cover what came before. A seeded test with random
evictions from both memories finds credit equal to what can hit after each of 2,000 steps.

The order of use remains for prompts with no such run: cancelled ones, those that hit whole, and those whose ancestors were stored before
the bridge came. Proportion is only an estimate where an image's few keys stand for many tokens.

An independent test (by a model) found no panic, and four faults at the edges:

| Events | Fault | Fix |
|---|---|---|
| A prompt is sent twice, and then evicted | The repeat stored nothing, so it kept full credit until a later block went | A prompt's loss also ends its repeat's credit |
| A chain is evicted from its start | Later runs were dropped unseen, so prompts with no count kept their credit | The order of use advances to the latest run that is cut |
| A long prompt loses its middle | Its start lost credit too | Runs are cut deepest first |
| A block is removed that was credited only as served | The blocks before it belonged to no prompt, and stayed for good | They are pruned |

On a live SGLang 0.5.23 with room for three of five chats, and no tokeniser at the router, credit foretold the hit or miss of all eleven requests.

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

## The rules in detail

| Engine | That credit ends |
|---|---|
| With events | In step with the prompt's blocks, in GPU or CPU memory, which the engine's count of its tokens identifies. With no count, when the engine loses a block that it stored after the request came |
| Without events | When [two newer sessions miss, or newer prompts fill the engine's cache](engine-capacity.md), when it fails a health check, or when an idle engine misses a trial's prompt that it had kept, unless load explains that |
