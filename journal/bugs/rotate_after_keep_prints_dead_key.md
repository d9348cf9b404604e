# `tenant keep` hid a begun removal from `tenant rotate`

**Found by** an independent test (by a model), in a random history.

**How it showed.** A key was changed by hand, and the tenant's removal was not confirmed. `tenant keep` put the written id back in force. `tenant rotate` then exited with 0, and its key got a 401.

**Cause.** A removal closes both the id in force and the written one, but left [its mark](rotate_prints_dead_key.md) only for the first.

**Fix.** It marks both. Having `keep` refuse would also have stopped an operator who gives the entry a new `id`.

**Test.** `test_no_key_is_made_for_a_closed_id_that_keep_has_put_back`.

**Cost.** If the removal is finished only after `keep`, the other id's empty mark stays beside the file.
