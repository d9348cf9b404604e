# When an engine may serve several tenants

**The problem.** An engine that ignores `cache_salt`, or has a cache behind it that does, serves one tenant from another's prompts. The bridge knew four of SGLang's settings that add a store, and tried
engines that said nothing with a prompt of 9,600 tokens. An independent test (by a model) then leaked through a fifth setting, `radix_cache_backend`. The long trial had two known holes, for
[late caches and long chunks](bugs/late_cache_passes_salt_trial.md), and [got requests refused](bugs/slow_steps_refuse_lone_engine.md) on slow engines. Meanwhile vLLM and SGLang with their default
flags, which are safe, served one tenant, because their answers give no hits.

**The rule.** An engine must show that nothing lies behind it, or the operator must vouch for it. Silence counts as a cache. A trial is then needed only for the engine's own cache, which is written at once.

## What each engine can show

Read in vLLM 0.36.0 and SGLang 1.0.1.

| Engine | Nothing behind it | Its hits, with default flags |
|---|---|---|
| vLLM | The scheduler counts `external_prefix_cache_queries` for any connector, and offloading is a connector too. So zero after a cold prompt is proof | `prefix_cache_queries` and `prefix_cache_hits` |
| SGLang | `/server_info` has `launch_command`, with a `--config` file merged in | `return_cached_tokens_details` in a request |
| llama.cpp | It does not matter. A search of its published source and issues found no salt, so it stays `ignored` by its kind | `timings.cache_n` |

## Options for SGLang

| Option | Verdict |
|---|---|
| A longer list of stores | The next release adds another. 1.0.1 has five switches, and a store can be attached while it runs |
| That list, for releases whose source was read | Sound, but every new release would lose its tenants with default flags |
| Every unknown setting must be off | 1.0.1 has about 700, and new ones often default to a number |
| Its details of a hit, which name a storage backend | Only HiCache's. LMCache and FlexKV replace the tree, and do not show there |
| **Only known flags on its command line** | Chosen. A store is never a default, so this holds for later releases too. A missing flag costs the operator `--trust-engine-cache`, and the log names it |

`--enable-hierarchical-cache` alone keeps salts apart, but a `PUT` can then attach a store between two checks, so it needs the operator's word. The rule does not see code that was patched or loaded by an environment variable.

## Hits from counters

The counters are read before and after a prompt. They are the prompt's own only if the queries rose by its length and less than a block more. Otherwise the prompt is sent again, up to eight times. Bounding the hit from both sides
was considered, and dropped: a counter that lags would let another client's cold prompt pass for the stranger's miss. The owner's last question cannot be repeated, since asking caches it, so the whole attempt is.
An engine whose other clients never leave a gap stays `unproven`, and the log names the flag that settles it.

## What went

The long prompt, its wait of 2 s, the strangers who computed half of it beforehand, the prompt kept from one trial to the next, and the exception for an old plug-in. A repeat now asks again what lies behind the engine, which it did not before.

**Live.** vLLM 0.32.0 with no flag for hits was `honoured`, and served two tenants. SGLang was read, but not run.

**Cost.** `--trust-engine-cache` is now taken at its word. The long trial could catch a wrong vouch for a cache with chunks of up to 9,600 tokens, and the short one catches it only up to 600 and if it is written at once.

## What live engines then showed

An independent test (by a model) listed one stock vLLM under two names, and both stayed `unproven`: their trials ran in step and blurred each other's counters, as those of data-parallel ranks would. Counters are now read by rank, and a blurred attempt pauses at random.

It also sent 64 `count_tokens` of 800 kB at a time, which no limit covers. Another tenant's short chat took 9.2 s, not 0.1 s, behind them in vLLM's tokeniser. With one count at a time in the engine it takes about 1 s, which is one such count.

## The rules in detail

**Its own cache honours salts.** In a trial, an owner caches a random prompt and a longer one that begins with it. A stranger sends the first under another
salt, and must miss. The owner must then still hit beyond the first. Where vLLM's answers give no hits, its counters do, at moments when no other request begins on that rank. An engine that says that it has no prefix cache needs no trial.

The bridge checks before the engine gets any request, and then at doubling intervals of up to ten minutes. After a failed health check or a restart, the engine is `down` until it has been checked again.
After a silence of 2 s or the closing of an idle connection, requests wait for the check unless another engine can take them. If it has served several tenants, they wait for as long as that proves nothing.

An engine that has served several tenants, salts or ids of a name serves nobody while its result is not `honoured`. Empty its caches and restart its bridge.
A restart of the engine is enough only if it has always said that nothing lies behind it, and failed a health check meanwhile.

`unproven` never replaces `honoured` for the same run of an engine. SGLang's `--enable-hierarchical-cache` counts as a cache, since it lets a store be attached at any time.
