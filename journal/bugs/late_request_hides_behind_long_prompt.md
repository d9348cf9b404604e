# An unstreamed request still passed ten seconds in an overload

**How it showed.** The bridged fault check of `overload,delay` failed in one full-size run of three, after its first fix. Three cache hits had waited about 8 s, and were then sent behind prompts of 30,000 tokens. One took 10.4 s.

**Likely cause** (from the record and from reading, and not reproduced). The bridge should have taken them back at their deadlines. An engine's counts stand still during a long step, so it can seem to run a request that only waits.

**Fix.** Such a request now waits in the bridge until the long prompt has ended, where its wait is a fact. It loses nothing by that, since the engine keeps order.

**A second reading** (by a model). That check's engines give live counts, so theirs did not stand still. Two other ways are open. A reading may be handled so late that it is from before the request was sent. Or it may overtake the probe that is sent with it in a request's last moments, and which is taken off the waiting count. Neither was reproduced, and the fix covers both, unless the long prompt overruns its prediction by a second.

The check's `wait_unstreamed_s` is no measure of the margin. It takes off 0.2 s for each token, and requests are meant to begin as late as 9.3 s, with 0.3 s more for a step to show. With the true decoding time taken off, the latest three of 8,452 unstreamed answers in eight `--quick` overloads began at 8.45, 8.83 and 9.45 s. So the margin is 0.4 s, and a host that holds a request up for longer at that moment breaks the promise.

**Reproduced in the queue's own test.** The request was held only if the long prompt was *predicted* to end too late. Behind one that overran, with counts that missed either of them, its turn ended by prediction, and the long prompt's steps passed for its own. It was then never handed back. That fits the record, though nothing proves that the check failed in this way.

**Second fix.** The prediction has no part in it. A request with under five seconds left waits in the bridge until the long prompt is seen to end. It keeps its place meanwhile, since the next long prompt would otherwise be sent first.

**Tests.** `a_late_request_does_not_pass_for_begun_behind_a_prompt_that_overruns` and `a_late_request_keeps_its_place_while_a_long_prompt_ends`.

**Cost.** The engine may lack a prompt for one round trip. Slow steps, and prompts whose end does not show, belong to [unstreamed_request_waits_unseen](unstreamed_request_waits_unseen.md).
