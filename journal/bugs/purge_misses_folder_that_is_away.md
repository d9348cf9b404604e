# A purge was confirmed while the engines' files were away

**Found by** an independent test of the fixes to the store (by a model).

**How it showed.** `blocks-v3` was away during a purge, which was confirmed. The files came back whole, and stayed.

**Cause.** A deletion took "not found" for done, and only files that were missing at the start were watched for.

**Fix.** One list holds every file that was not there when it was needed, at a start or for a deletion. A thousand of them are looked for each second, in turn, and a return makes the store read its folder again. Purges wait for files that went with their folder.

**Test.** `a_purge_waits_for_a_folder_of_files_that_is_away` in `crates/server/src/transfer/tests/restarts.rs`.

**Cost.** After `blocks-v3` has been deleted under a running store, purges wait for ten minutes or for a restart.

**Other ways.** Waiting without end would block every purge once somebody had deleted the folder for good.
