# A canary stood in beside a sound cell

**Found by** an independent test (by a model).

**How it showed.** When a cell lost its v1, its rolled-back v2 answered 55 of 100 sessions while another cell's v1 was idle.

**Cause.** A version counted as down once its home's engines were.

**Fix.** That of [canary_cell_ignores_its_share](canary_cell_ignores_its_share.md).

**Test.** `test_a_canary_does_not_stand_in_while_another_cell_has_the_sessions_version`.

**Cost.** Those sessions arrive cold in the other cell.
