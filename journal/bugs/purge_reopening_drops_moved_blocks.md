# A store confirmed chunks while it read its folder again, and forgot them

**Found by** an independent test of the operator's tools (by a model). No release has it.

**How it showed.** A purge found restored files, and had the folder read again. Meanwhile another store moved its chunks there, was told that they were durable, and deleted them. They were then on neither.

**Cause.** The writer decided whether the store takes writes before the purge's turn, which then asked for the opening. What came in during the opening went into the catalog that it replaced.

**Fix.** Writes are refused under the same lock that finds the queue empty, whoever asked for the opening.

**Test.** `a_store_takes_no_write_that_reading_its_folder_again_would_lose`.

**Cost.** None. Those writes were lost anyway, and are now counted.
