# A retry was taken to have a seat because of its cancelled twin's blocks

**Found by** an independent test of [witnesses](answer_taken_for_the_request_it_passed.md) (by a model). It was a regression of that fix.

**How it showed.** A client gave an unstreamed request up during its prompt's step, and sent it again. The retry waited in the full engine for 20 s.

**Cause.** No cancel ends a step, so the first one's blocks were still published. Only open requests were kept from sharing a witness.

**Fix.** The bridge also remembers the last 64 prompts that were cancelled with blocks still to come.

**Test.** `test_the_blocks_of_a_cancelled_request_do_not_hide_that_its_retry_waits`.

**Cost.** Such a retry has no witness.
