# The plug-in accepted set-ups that it cannot vouch for

**Found by** an earlier reading of the source, and shown by an independent test of connectors (by a model) on live vLLM.

| How it showed | Cause |
|---|---|
| Blocks that were never computed were sealed | Under priority scheduling vLLM may pre-empt a request that it scheduled in the same step, and its blocks keep their hashes |
| Blocks kept the old name after `reload_weights` | Nothing tells a connector of that |
| Cold prompts waited 6.5 s under data parallelism | Each rank of a dense model is told that it is the only one, so both took the socket |

**Fix.** Other policies and schedulers, development mode, and other workers and their extensions are declined by name. Data parallelism shows in the `_dpN` that vLLM adds to `engine_id`. A second
connector is declined too, since our plug-in would seal what that one had loaded. vLLM hides it from each child's configuration, so the plug-in looks at who is constructing it.

**Test.** `test_an_untested_engine_is_declined_by_name_and_serves_as_before`.

**Cost.** These engines move no blocks.
