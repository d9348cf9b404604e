# `--model ADAPTER` beside SGLang gave the base model's answers

**Found by** an independent test of field reports (by a model).

**How it showed.** A bridge that offered only the adapter `sql` asked SGLang for `sql`, and the base model answered.

**Cause.** SGLang uses an adapter only if it is spelt `base:adapter`. The bridge did that for a request's adapter, and
not for a model that is itself one.

**Fix.** The listing keeps the base's name, and every request is spelt with it. Such a model takes its base's window.
Once the engine has listed the bridge's `--model`, the bridge takes no requests while it does not, even if the engine
began without it.

An adapter that has not been loaded yet [needed another fix](adapter_not_yet_loaded_on_sglang.md).

**Tests.** `test_sglang_is_asked_for_the_adapter_that_its_bridge_offers_as_the_model`, and those in
`bridge/engine/listing.rs`.

**Cost.** None.
