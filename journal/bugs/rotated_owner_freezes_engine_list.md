# `up --config` ignored edits of its engines after their owner's key was rotated

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** With the owner's key in `QUILLPATH_ENGINE_OWNER`, every edit after `tenant rotate` was refused. So was an edit made while the tenants file had a mistake.

**Cause.** Each edit looked the owner up again in the tenants file, though the bridge keeps the owner that it began with.

**Fix.** An edit no longer looks the owner up.

**Cost.** None.

**Test.** `test_the_engines_can_be_edited_after_their_owners_key_is_rotated`, in `tests/operations/test_orders.py`.
