# A step of the wall clock across a restart gave a fresh minute

**Found by** an independent test (by a model).

**How it showed.** A tenant with a limit of 5 was served 10 requests.

**Cause.** Saved usage was aged by the wall clock.

**Fix.** The file names the host's boot and the time since, which are used while the boot is the same. After a reboot there is only the wall clock.

**Test.** `test_a_step_of_the_wall_clock_across_a_restart_gives_no_fresh_minute` in `tests/tenants/test_accounts.py`.

**Cost.** None.
