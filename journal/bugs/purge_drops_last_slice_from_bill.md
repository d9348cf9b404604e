# A cut's line leaves a stream's last text out of the bill

**Found by** an independent test (by a model). A lost link already had it, and [our fix for purges](purge_bills_unsent_window.md) brought it to those.

**How it shows.** A router has `--cell` and the model's `--tokenizer`, and its engine sends several tokens in each event. A purge ends a stream whose client has had 184 tokens, and it is billed for 23.

**Cause.** A cut's line has the home's running count. That counts text only once 1 KiB has gathered, and otherwise events. The home's own line adds the rest, but `usage` prefers the cut's.

**Fix.** In cells, the count that goes with each piece now covers all of its text.

| Option | Outcome |
|---|---|
| Tokenise all that has gathered, at each event | Not built. That is up to 1 KiB for every token |
| Count each word once it is whole | Not built. A vocabulary that puts a space before every text would charge for that at each word, and Chinese has no spaces |
| Tokenise the new text behind 24 to 48 bytes of the old, and add the difference | Built. What the cut adds is in both readings. For English and Chinese, parted every 19 characters, the count equalled that of the whole text |

**Cost.** One short call to the tokeniser for each event of an engine's stream in cells. An independent test (by a model) timed a router with the tokeniser, on a busy machine, with one word to an event. In bursts an event took 4.1 to 4.4 µs of its CPU in three runs, against 2.4 to 2.6 µs before. Half a millisecond apart, it took 17.1 and 18.5 µs, against 15.5 and 15.7. The earlier binary also lacked the other fixes of 0.3.0's last day. A run of digits or spaces that is longer than those bytes can shift the count by a token, until the next KiB is counted whole. Without the model's tokeniser a cut stream is counted like one whose client leaves, by the engine's running counts or else by its events.

**Test.** `test_a_cut_stream_is_billed_for_every_token_of_its_events` and `test_a_cuts_bill_is_the_count_of_its_text_wherever_events_part_it`. They cut the stream by a kill, which always leaves a cut's line.
