# `up` replaced a link to a secret that was not mounted yet

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** `cluster.secret` was a link to a volume. `up` was started once before the volume was there, and wrote a new secret over
the link. The cache stayed cold for good, and other hosts could not link.

**Cause.** `Path::exists` is false for a dangling link, and for any error.

**Fix.** A secret is made only if its name is not in the folder. Otherwise the nodes fail to read it, and `up` quotes them.
A secret that was deleted is still made again, since that is how an operator asks for a new one.

**Cost.** None.

**Test.** `test_up_does_not_replace_a_link_to_a_secret_that_is_away` in `tests/clusters/test_folders.py`.
