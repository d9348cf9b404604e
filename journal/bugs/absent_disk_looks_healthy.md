# A store whose disk was away looked healthy

**Found by** an independent test (by a model).

**How it showed.** Twenty seconds after `blocks-v3` went away, `status` said Healthy and routers credited the store with its blocks. On SIGTERM it exited with 0, although it had handed none of them over.

**Cause.** The store only logged the absence.

**Fix.** It withdraws its engines' blocks from the routers until the disk returns, and tells them of the absence, which degrades the cluster. A handover that leaves such blocks exits with 1.

**Test.** `test_a_store_whose_engine_blocks_are_away_loses_their_credit_and_says_so` in `tests/storage/test_store_handover.py`.

**Cost.** The store announces its other blocks again when the disk goes. Routers of 0.2.0 pass over the report.
