# One unstreamed answer held back itself and its whole router

**Found by** an independent check of recorded histories (by a model).

**How it showed.** Both workers restarted during an unstreamed answer. That request and every new one were then held for
9 s beside an idle fleet, and it was refused.

**Cause.** Any request with a first token and no worker counted as stranded, and all but accepted answers yield to
stranded ones. An unstreamed answer has a first token and is never accepted, so it yielded to itself. So did a stream
that was moved to the batch class because its client had stopped reading.

**Fix.** Only an answer in the accepted class can be stranded, and it stops being so when it leaves that class. That
class never yields, so no request can wait for itself.

**Tests.** `an_answer_that_is_not_accepted_holds_back_neither_itself_nor_others_after_a_cut` in
`routing/tests/waits.rs`.

**Cost.** None.
