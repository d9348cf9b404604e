# A stray mark still revoked later tenants

**Found by** an independent test (by a model). [An earlier fix](glob_in_slip_revokes_later_tenants.md) had left it, and 0.2.0 does not have it.

**How it showed.** One `/* note` with no end gave four of six listed keys a 401, if the tenants were inline tables, or if a later one had `models = ["*/coder"]`.

**Cause.** An unclosed comment ended only at the next heading, and its closing mark was sought in strings too. In the other direction, `1_000/*` opened no comment, so the keys in it still worked.

**Fix.** An inline table begins an entry too, a mark that begins a quoted pattern closes nothing, and a number may have underscores.

**Tests.** Two more files in `a_slip_revokes_no_key_that_is_still_there`, and `a_comment_may_follow_a_number_at_once`.

**Cost.** None.
