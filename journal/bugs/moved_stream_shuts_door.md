# One moved stream shut its router's door for 10 s

**Found by** an earlier check of the promises (by a model).

**How it showed.** A stream with a long context moved within 4 s of its router's pause. New requests were held, and
refused, until its next token came, while six workers idled.

**Cause.** A stream that moves while links are in doubt is stranded until its next token, and that may be a whole
recompute away.

**Fix.** It also stops being stranded when its new worker reports on it and the router no longer counts as cut off. It
is then first in that worker's queue, so holding others gains it nothing.

Lifting the hold at any report is simpler, but [was tried before](../failover.md): while links flap, a report says
little.

**Tests.** `a_moved_stream_holds_new_requests_only_until_its_worker_speaks_over_sound_links` in
`routing/tests/waits.rs`.

**Cost.** New requests can still be held for the 4 s in which a router doubts its links. In the case above they waited
1.3 s, and none was refused.
