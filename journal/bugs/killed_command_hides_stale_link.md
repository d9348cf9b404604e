# killed_command_hides_stale_link

- **Found by:** review.
- **How it showed:** with the files as a command leaves them when it is killed after its first rename, a router that reads a hard link serves the old keys and reports nothing.
- **Cause:** the command gives the old copy a spare name before it takes the real one away, so the copy has as many names as before.
- **Fix:** the command first gives the old copy a fixed time of change, which routers take for a loss on a link or a mount. A router that has [found all of the file's names](chmod_while_down_stops_router.md) also sees that the real one leads elsewhere.
- **Test:** `test_a_link_that_a_killed_command_left_behind_is_reported`, and `test_a_mount_of_the_file_follows_a_killed_command_or_is_reported`, which kills the command at each step.
- **Cost, and what else was weighed:** a command that is killed just between that and its rename leaves a sound mount in need of a `touch`. Making the spare name by a rename failed: the killed command's files are closed, which is how a command of 0.2.0 shows that it has finished. inotify reports the new link and the lost one just as it does a `chmod`, so acting on those events would take routers out of service for harmless changes.
