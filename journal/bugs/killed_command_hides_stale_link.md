# killed_command_hides_stale_link

- **Found by:** review.
- **How it showed:** with the files as a command leaves them when it is killed after its first rename, a router that reads a hard link serves the old keys and reports nothing.
- **Cause:** the command gives the old copy a spare name before it takes the real one away, so the copy has as many names as before.
- **Fix:** **still open.** The next command that edits the file puts it right.
- **Test:** `test_a_link_that_a_killed_command_left_behind_is_reported`, which is expected to fail.
- **Cost, and what else was weighed:** inotify reports the new link and the lost one just as it does a `chmod`, so acting on those events would take routers out of service for harmless changes.
