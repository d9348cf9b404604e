# A bridge's proof could be 4 s old, where the sum allowed 2 s

**Found by** checking the sum of credit's lifetime against the source (by a model), and then reproduced with a scripted engine.

**How it showed.** An engine took a step 1.8 s after its last, that step's events were lost, and its replay socket fell silent. A reset from just after the first step was still credited more than 2.9 s later.

**Cause.** Credit needed a step within 2 s and a replay within 2 s, in either order. But an engine publishes only after a step, so a replay shows the cache as of the step before it.
The two ages added up, and with a lease and another router's answer the worst case was 6.9 s.

**Fix.** The 2 s run from the last step before the last whole replay. A step that ends a silence has a replay asked for at once, so a slow engine keeps its credit.

| After an eviction, a reset or a death | At most | From |
|---|---|---|
| The bridge vouches for the block. It checks that before each report | 2 s | `PROOF_LIFE` |
| A router believes the bridge's last report | 2.5 s more, so **4.5 s** | `LEASE` |
| Or it names the engine to another router | 1.4 s more | `LEASE` less `ENGINE_LEASE_LEFT` |
| That router believes the answer | 1.5 s more, so **4.9 s** | `BELIEVED` |

A stand-in or a store has no first term and no shortened lease: 2.5 + 1.5 = 4 s. The sum takes a token or a live batch to show a step at the moment that it arrives, so delay between an engine and
its bridge comes on top. It does not cover engines that [tell of no eviction](credit_without_events.md).

**Test.** `test_the_ages_of_an_engines_step_and_of_its_replay_do_not_add_up` and `a_replay_vouches_from_the_step_before_it`.

**Cost.** Up to one more replay a second at an idle engine. The longest step that keeps credit falls from 2 s to about 1.9 s.
