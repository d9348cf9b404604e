# Unstreamed answers were thrown away for streams that had lost their worker

**Found by** an independent test (by a model). It came with [the fix that has streams take turns](moved_stream_finds_no_memory.md).

**How it showed.** Three unstreamed answers were half decoded on a healthy worker when another tenant's streams lost theirs. All three got a 429 after 19 s.

**Cause.** A stand-in handed back its eldest answer, of any kind. Only an accepted answer can take its turn back, and an unstreamed one is accepted with its last token.

**Fix.** A job's terms say whether it takes turns, and routers say so only of streams. A stand-in keeps all other answers, and counts their memory as taken.

**Test.** `test_an_answer_beside_moved_streams_ends_whole_and_pays_once`.

**Cost.** As in 0.2.0, a moved stream is cut if unstreamed answers fill every worker until its deadline. Its client can resume it.
