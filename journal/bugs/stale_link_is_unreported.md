# stale_link_is_unreported

- **Found by:** an independent test (by a model).
- **How it showed:** a router read a hard link, and an editor renamed a new file over the other name. The revoked key worked, and nothing reported it.
- **Cause:** only a copy with no name left was noticed, and even that went on being served.
- **Fix:** a copy that has lost a name or been renamed since it was last written counts as a missing file. The router saves what it knew in tenants-link.json, so a restart does not hide it. A rename is seen with inotify.
- **Test:** `test_a_hard_link_that_an_editor_left_behind_is_reported_until_it_is_made_again`, and `a_link_that_an_editor_left_behind_is_served_again_only_once_it_is_touched` in crates/api.
- **Cost, and what else was weighed:** deleting a spare hard link also needs a `touch`. The inode's change time would show a rename too, but so would every `chmod`, so it is used only for a hard link while the router was down. Refusing links and mounts at the start would break a documented set-up.
