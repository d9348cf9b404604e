# rotate_prints_dead_key

- **Found by:** an independent test (by a model).
- **How it showed:** after a removal that was not confirmed, `rotate` printed a key that got a 401.
- **Cause:** the id was closed, and nothing beside the file said so.
- **Fix:** `remove` first makes an empty file beside the tenants file, and deletes it with the entry or if no router was reached. `rotate` refuses while it is there.
- **Test:** `test_no_key_is_made_for_an_id_that_an_unconfirmed_removal_has_closed`.
- **Cost, and what else was weighed:** the mark does not travel with a copy of the file. A setting in the entry would, but routers of 0.2.0 refuse unknown ones.
