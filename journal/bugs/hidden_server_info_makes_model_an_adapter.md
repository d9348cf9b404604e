# An SGLang that hid its settings could not be renamed

**Found by** an independent test of clients and connectors (by a model). [An earlier fix](adapter_not_yet_loaded_on_sglang.md) had caused it.

**How it showed.** With `--model` giving a new name to an SGLang without adapters, whose `/server_info` gave 401 or 404, the bridge never served.

**Cause.** Only that page could say that the name is no adapter.

**Fix.** SGLang also says so when it refuses the trial's request for the adapter. The bridge believes that until a health check fails. The words were checked against SGLang's source, and not a live engine.

**Rejected.** Taking silence for "no adapters" would have the base model answer for one that is yet to be loaded.

**Test.** `test_sglang_that_hides_its_settings_is_renamed_only_while_it_takes_no_adapters`.

**Cost.** Such an engine joins about 2 s later.
