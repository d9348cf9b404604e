# llama.cpp's other models became aliases of its first

**Found by** a reading of the source (by a model). It repeated with a scripted llama.cpp that lists two models.

**How it showed.** The second model was offered as another name of the first. It shared that one's credit, window and
tokeniser.

**Cause.** Every card without a `parent` was taken for a served name of the model. That is true of vLLM, but llama.cpp
in its router mode, and other servers, list different weights.

**Fix.** A card is an alias only if it has the model's `root`, or if neither has one and the engine is vLLM or SGLang or names no owner.
The first rule left that last case out, and an earlier check of served names then failed.
llama.cpp's own `aliases` still count. Adapters of another listed model are left out. A `--model` that is none of several
listed models is an error, and no longer means the first.

**Tests.** `test_llama_cpps_other_models_are_not_aliases_of_its_first`, and those in `bridge/engine/listing.rs`.

**Cost.** A server with several models needs a bridge for each.
