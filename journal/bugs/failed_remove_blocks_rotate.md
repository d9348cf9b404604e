# A removal that got 401 blocked a rotation

**Found by** an independent test (by a model) of an earlier fix, before any release had it.

**How it showed.** After `tenant remove` without the admin token, `rotate` said that a removal had begun.

**Cause.** Only a refused connection showed that the removal had not been taken.

**Fix.** So do 401, 403 and 404.

**Test.** `test_a_removal_that_lacked_the_admin_token_does_not_prevent_a_rotation`.

**Cost.** None.
