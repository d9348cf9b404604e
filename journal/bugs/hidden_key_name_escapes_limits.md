# A key whose name is hidden has no person's limits (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** One tenant had the plain key `internal`. Another's key that was named `internal-ci` then got 20 answers on a budget of 3.

**Cause.** `Reader::finish` drops a name that holds a key, to keep it out of the log. `Tenants::grant` takes the person from the same list.

**Proposed fix,** not tried. Hide the name only from the log, and count under its hash.

**Test.** `test_a_key_has_its_persons_limits_though_its_name_holds_another_key`, which is expected to fail.
