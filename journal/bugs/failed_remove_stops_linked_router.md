# A failed removal stopped a router that read a hard link

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** `tenant remove` was run while the router restarted, and reached nobody. From 30 s after its start, the router answered 503.

**Cause.** Making room for the edit changed the file's `ctime` and kept its time of writing, which [looks like a rename](chmod_while_down_stops_router.md).

**Fix.** The command touches the file once it has made room. A router that has found all of the links does not need that.

**Test.** `test_a_linked_file_is_sound_after_a_removal_that_reached_no_router` in `tests/tenants/test_tenants_file.py`.

**Cost.** A failed removal changes the file's time.
