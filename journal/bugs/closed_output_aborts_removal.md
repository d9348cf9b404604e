# closed_output_aborts_removal

- **Found by:** an independent test (by a model).
- **How it showed:** with its output on a full disk, `tenant remove` panicked between the erasure and the edit, and left a draft with every key.
- **Cause:** `println!` panics if it cannot write.
- **Fix:** commands print with `say!`, which keeps the error until the work is done.
- **Test:** `test_a_removal_whose_output_cannot_be_written_is_finished`.
- **Cost, and what else was weighed:** none.
