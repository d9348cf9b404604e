# A canary at 1% answered every embedding

**Found by** an independent test (by a model).

**How it showed.** With `share v2=1`, v2 answered 100 of 100 embeddings, rankings and infills, although each had a session header of its own.

**Cause.** Those endpoints left their session at its default of 0, and a canary is dealt the lowest lots first. Counts did the same.

**Fix.** `naming::needs` now reads the session header for every endpoint. Without one, the session is a hash of the tenant and the body. An infill with other files goes by those, so that an editor keeps its cache.

**Test.** `test_every_kind_of_request_is_divided_by_the_shares`, in `tests/models/test_version_draws.py`.

**Cost.** One hash of each such body.

**What failed, or was rejected.** A random draw would give a retry of one embedding another version, and so another vector.
