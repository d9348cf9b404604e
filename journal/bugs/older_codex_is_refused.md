# An older Codex was refused

**Found by** an independent test of the fixes for converted requests (by a model).

**How it showed.** Every turn of Codex 0.115 got 400 for its routine web search.

**Cause.** The fix for `codex_rules_not_honoured.md` knew Codex only by `client_metadata`, which that release does not send.

**Fix.** An `originator` header that begins with `codex`, in any case, shows it too. A body is parsed without its headers, so it keeps the refusal of Codex's routine tools apart from other refusals, and the router lifts that one.

**Test.** `test_a_codex_that_sends_no_metadata_may_offer_its_routine_tools`.

**Cost.** None. An older Codex behind a gateway that drops the header must still turn its search off.

The exemptions and their test have [since been deleted](codex_demands_are_dropped.md).
