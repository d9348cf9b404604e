# A store claimed blocks whose files were missing

**Found by** an independent test of the fixes to the store (by a model).

**How it showed.** A second reading of the tests found that one had been changed to read before it asked what was held. That hid that, after a restart, the store counted a block with no file, and those after it.

**Cause.** A run whose file was missing stayed in the catalog if others hung from it, so that their files would not be erased.

**Fix.** All of them are shelved at the start. Their files stay for ten minutes, or until their tenant is purged, and the runs are taken back if the missing file returns. The same reading found that a good read no longer ended the timer of failed reads by itself. It does again.

**Test.** `a_restart_drops_runs_without_files_and_erases_files_without_runs` and `a_read_that_fails_loses_its_run_only_if_the_error_lasts`.

**Cost.** Shelved files do not count against the size. A good read takes the store's lock once more.
