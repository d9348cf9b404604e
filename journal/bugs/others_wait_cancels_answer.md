# Others wait cancels answer

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe answers.

**How it showed.** If another client of a full engine begins to wait within 2 s of an unstreamed answer's start, that answer is cancelled at about 10 s while it is decoded.

**Cause.** Places.rs pins the count on it although readings had counted it as running, and `Waiting` zeroes `served`, so it never reaches `SEATED`.

**Fix.** The rule in [who_waits_in_an_engine](who_waits_in_an_engine.md) replaced the guess. One reading with nobody waiting gives a request its seat for good, and other clients that come later are its rivals.

**Cost.** That of [the rule](who_waits_in_an_engine.md): probes of one token, and requests in doubt that wait late. The work is in the bridge, which was [not timed](../cost-of-fixes.md).

**Test.** `test_an_unstreamed_answer_is_kept_while_another_client_of_its_engine_waits` in tests/bridges/test_places.py.
