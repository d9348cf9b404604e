# leftover_original_orphans_mount

- **Found by:** an independent test (by a model).
- **How it showed:** a command was killed, the router's container started again, and the next `rotate` exited with 0 while the old key went on working.
- **Cause:** the command rewrote only the inode that the killed one had left, and the new mount had the other.
- **Fix:** both are rewritten. One of them is left with no name, which its router reports, and after 30 s it serves no key. The command says to restart such a router.
- **Test:** `test_a_rotation_reaches_a_mount_that_is_newer_than_a_killed_command`.
- **Cost, and what else was weighed:** that restart. A command cannot see which inode another mount namespace holds.
