# A body with over 256 members hid the model from the choice of a cell

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** Such a body got a 503 for another cell's model, 5 times of 5, where one cell gives 200.

**Cause.** The first router listed a body's members, and gave up after 256 to bound the list. The model then counted as omitted, which means the router's own.

**Fix.** It reads each member as the scan finds it, so it needs neither a list nor a limit. The bridge's scan has a limit too, but gives way to the full parser.

**Test.** `a_body_may_have_any_number_of_members`.

**Cost.** The scan of such a body now goes to its end, as that of any other does.
