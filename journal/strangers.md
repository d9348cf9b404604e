# After a silence an engine is a stranger

## The problem

Two bugs had one cause: [a leak](bugs/cold_pass_outlives_its_engine.md) and [another model's answers](bugs/other_model_answers_after_cut.md). A bridge doubted its engine only once that had come back, only if its verdict was `honoured`, and never doubted its model.

## The rule

What a bridge knows belongs to one *run* of its engine. A run ends at the start of any silence of 2 s, at a failed health check, and when the listing is of another kind. The next begins with no listing and no verdict. It keeps the count of seats, whom the engine has served, and any leak.

A job notes the run that it was admitted to. Its request is written to a socket only if that run still lasts when the connection is there. Otherwise it is handed back. Calls that an open answer needs, such as `/detokenize`, are not held to that, so open answers go on.

## Options

| Option | Outcome |
|---|---|
| Doubt at the engine's return, as before | Not kept. Jobs that come during the silence are sent at once, and reach whatever wakes |
| Give up every dial after 2 s | Not built. A dial can begin 2 s into a silence, so an engine that is replaced within 4 s would pass |
| **Doubt at the silence's start, and judge each connection** | Chosen |
| Let a trial go on through a silence | Not kept. Its halves could be of two engines. So an engine that is silent for 2 s in every trial never serves |
| Try llama.cpp again whenever it closes an idle connection | Not built. Each such connection takes one of its few threads. `/props` is compared between tenants instead |

A repeat of llama.cpp's trial for embeddings compares times, which a busy engine blurs. So that trial now has a third result, which ends no pass, and for which requests wait after a silence. Its times [show a cache only if no client was in the way](bugs/busy_embedder_bars_everyone.md).

## Cost

Any silence of 2 s, or pause of the bridge, now costs a listing and a trial on every engine, where it cost a trial on `honoured` ones. An owned llama.cpp is [only listed](bugs/short_freeze_shuts_owned_llama.md). At 60 prompt tokens a second, the trial of one with no owner held requests for about 13 s, and some were refused. A llama.cpp with no owner computes two prompts of 600 tokens at each routine check, and is asked for `/props` between tenants. A request takes a few more uncontended locks. The rest was not timed, and none of this was run on a live engine.

## What remains

A proxy that swaps one model for another with no pause is found by the next listing, within about 2.4 s.
