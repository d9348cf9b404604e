# A field that chose the adapter or the input was dropped

**Found by** an earlier check of field reports.

**How it showed.** A request with `lora_path`, `lora`, `input_ids` or `prompt_embeds` got status 200 from the base model, or for another prompt.

**Cause.** One list held both the fields that only steer an engine and those that change its answer, and all were removed.

**Fix.** There are two lists. A field that could change the answer gets a 400 that names it, unless it is null, as SDKs write what is unset. `session_params` and logit processors are among them.

**Tests.** `test_a_field_that_would_change_the_answer_is_refused_by_name`, and those of `bridge/body.rs`.

**Cost.** Clients that sent such a field, and put up with its loss, now get an error.
