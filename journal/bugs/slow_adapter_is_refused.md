# A prompt was refused because its adapter was slow

**Found by** review.

**How it showed.** A prompt that its adapter computed in one step of 12 s got 429 from an idle engine.

**Cause.** The model's rate was used for all its adapters, so the prompt seemed small, and its compute counted as waiting.

**Fix.** A prompt's size is also judged by the quicker of its adapter's last two prompts. One alone may have had to load the adapter.

**Test.** `test_a_prompt_is_answered_although_its_adapter_is_far_slower_than_the_model`.

**Cost.** Such a request stays longer in an engine that has hung, though it asks another as soon as before. A bridge's first two prompts for an adapter are still judged by the model's rate.
