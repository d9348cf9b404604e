# A full engine never teaches its end token

**Found by** an independent test of 41aeeb1 (by a model).

**How it showed.** On a live vLLM that stayed full, each unstreamed call took about a second more, and a whole call that ended on its last token was reported as `length`.

**Cause.** The trial of an end token is dropped after a second, and its guess is not remembered. So each call waits for a new trial, and one at its limit is taken to have run out.

**Fix.** A trial now outlives the answers that wait for it, and they share it, so only those of its first second wait. An answer at its limit whose token is spelt like an end waits up to 30 s, since nothing else can tell.
At most four trials wait in an engine, and four more for such tokens, or cut answers would fill its queue.

Reading newer sources showed that vLLM 0.33 to 0.36 say `tool_calls` only of an answer that stopped by itself. The bridge asks `/version`, and gives those no trial at all.

**Considered.** Taking the token that the template prints after an answer needs no seat, but it need not be the one at which the engine stops.

**Tests.** `tests/api/test_end_token.py`.

**Cost.** One `GET /version` for each unstreamed answer with calls, until the end token is known.
