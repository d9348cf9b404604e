# The effort `none` left thinking on

**Found by** an independent test of clients (by a model).

**How it showed.** On DeepSeek V4.1's template, Responses with the effort `none` were prompted to think. On those whose switch is `thinking`, no effort turned it on.

**Cause.** The router replaced `none` by the least effort that the template knows, from which vLLM derives `enable_thinking: true`. vLLM derives no `thinking`.

**Fix.** In both cases the router sets the two switches from the client's effort, unless the request sets one or [the template reads neither](mistral_refuses_switches.md).

**Cost.** The router renders two more samples as it loads a template, and copies a chat whose switches it sets. The first version [got a 400 with Mistral's tokeniser](mistral_refuses_switches.md). It was timed only [together with the other fixes](../cost-of-fixes.md).

**Test.** `an_effort_sets_the_switches_that_an_engine_would_not`.
