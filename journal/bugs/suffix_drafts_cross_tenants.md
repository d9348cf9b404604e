# vLLM's suffix speculation drafts from other tenants' answers

**Found by** reading vLLM's documentation, after an independent test (by a model) had shown such a leak on live llama.cpp.

**How it shows.** The method keeps a tree of all earlier answers, whatever their salts. On live vLLM 0.32, an answer of 20 tokens took 18 steps, and then 5 for another tenant, who got it in 1.2 s against 2.0.

**Cause.** vLLM shows that it speculates, but not how. Most methods share nothing, and nearly every fleet for agents uses one, so a bridge cannot bar them all.

**Fix.** Once in each run, such an engine writes 20 tokens that no drafter could guess, and then the same for a stranger. It is shared only if the repeat is the same text, and had at most four tokens drafted.

| Way to see that | Why it is not enough alone |
|---|---|
| The counter of accepted drafts | Other requests add to it, so the heir of a busy engine's bridge would never pass |
| The events of the stream | A stream interval or a busy server joins them |
| **Either one** | Each errs only towards refusing, so either is proof. We chose this |
| A grammar that forces the text | A reasoning parser turns grammars off until the reasoning has ended. We allow 100 random tokens instead, with penalties |

| Live, SmolLM2-135M on a CPU, six trials | Repeat's events | Drafts accepted | Same text |
|---|---|---|---|
| `ngram` | 20 in all | 0 in all | 6 |
| `suffix` | 5 to 19 | 1 to 16 | 1 |

We had not expected `suffix` to change a greedy text. A repeat that differs early is hardly drafted, so a trial without that comparison would have passed it in two of six. Through `up`, the first engine served everyone and the second only an owner.

An independent test (by a model) found that `--trust-engine-cache` skipped the trial, though users give that flag for a connector. It no longer does.

**Limits.** An engine that fails all eight attempts of a later trial serves only its owner until the next. No EAGLE or MTP drafter has been tried. A drafter that shares only prompts, or only after a match of over ten tokens, would pass.

**Test.** tests/tenants/test_drafts.py.
