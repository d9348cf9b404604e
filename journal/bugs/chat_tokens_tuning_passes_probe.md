# Weights that differ only in a chat's special tokens pass the probe

**Found by** an independent test (by a model), on live vLLM 0.32.

**How it showed.** Two engines loaded one path, and differed only in the embeddings of `<|im_start|>` and `<|im_end|>`. 13 of 24 moved chats were neither engine's answer.

**Cause.** The [probe's](same_path_other_weights.md) texts are plain completions, which have none of those tokens.

**Still open.** No fix has been tried. Some of the texts could be sent as chats, but the bounds on rounding would then have to be measured again.

**Test.** `test_no_chat_is_finished_by_weights_that_differ_only_in_chats` is expected to fail.
