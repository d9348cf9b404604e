# A drain or a fill that 0.2.0 took was lost with a folder

**Found by** an independent test (by a model).

**How it showed.** A 0.2.0 router drained its cell. After the upgrade it lost its folder, and the cell was live. A fill was undone in the same way.

**Cause.** Only the command wrote an order into the ledger, and 0.2.0's does not.

**Fix.** A router whose course reverses the ledger's order, and is later, records it under the course's own date.

**Test.** `test_an_order_that_only_the_course_has_outlasts_its_routers_folder`.

**Cost.** One more lookup in each review.
