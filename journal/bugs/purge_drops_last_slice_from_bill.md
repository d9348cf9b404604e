# A cut's line leaves a stream's last text out of the bill (open)

**Found by** an independent test (by a model). A lost link already had it, and [our fix for purges](purge_bills_unsent_window.md) brought it to those.

**How it shows.** A router has `--cell` and the model's `--tokenizer`, and its engine sends several tokens in each event. A purge ends a stream whose client has had 184 tokens, and it is billed for 23.

**Cause.** A cut's line has the home's running count. That counts text only once 1 KiB has gathered, and otherwise events. The home's own line adds the rest, but `usage` prefers the cut's.

**Open.** No fix was tried. An exact running count would tokenise up to 1 KiB for every event. We kept the fix for purges, since before it a client was billed for tokens that it never had, and this error is in the client's favour.

**Test.** `test_a_cut_stream_is_billed_for_every_token_of_its_events`, which is expected to fail. It cuts the stream by a kill, which always leaves a cut's line.
