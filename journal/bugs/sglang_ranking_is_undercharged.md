# A ranking on SGLang was charged for too few tokens

**Found by** an independent test (by a model).

**How it showed.** The engine counted 660,000 tokens, and the log 67,740.

**Cause.** SGLang gives a bare list with a count in each result, and the bridge looked only for `usage`.

**Fix.** The counts are summed. `top_n` would hide some, so the bridge asks for the whole sorted list and shortens it itself.

**Test.** `test_a_ranking_is_charged_by_sglangs_own_counts`.

**Cost.** The engine sends its bridge every result. A language model that ranks gives no counts, so the estimate stands there.
