# A lowered limit leaves no room for SGLang's adaptive drafts (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** Under `--speculative-adaptive`, every limit that the bridge had lowered got a 400. The engine was scripted from SGLang's source.

**Cause.** `Listing::refined` reserves `speculative_num_draft_tokens`, by default 4. SGLang reserves the most that it may adapt to, by default 8.

**Proposed fix,** not tried. Take the reserve from `max_req_len` and `max_req_input_len` in `/server_info`.

**Test.** `test_a_lowered_limit_leaves_room_for_sglangs_adaptive_drafts`, which is expected to fail.
