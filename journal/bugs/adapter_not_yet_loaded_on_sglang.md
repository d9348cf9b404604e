# SGLang's base model answered for an adapter that was yet to be loaded

**Found by** the author of [the first fix](adapter_as_model_on_sglang.md) (a model).

**How it showed.** A bridge with `--model sql` that started before the adapter was loaded served the base model under that name.

**Cause.** SGLang answers to any name, so a name that it did not list was taken for a new name of its model.

**Fix.** That holds only if its `/server_info` says that `enable_lora` is off. Otherwise the name is asked for as `base:sql`, which SGLang refuses until it has the adapter.
This was checked against SGLang's source and a scripted engine, and not a live one.

**Tests.** `test_sglangs_base_model_does_not_answer_for_an_adapter_that_is_yet_to_be_loaded`, and one in `bridge/engine/listing.rs`.

**Cost.** `--model` no longer renames the model of an SGLang that takes adapters. Its `--served-model-name` does.
