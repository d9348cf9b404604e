# The digest of the weights did not cover what the engine had loaded

**Found by** independent tests of connectors and of answers (by models), on live vLLM.

**How it showed.** Engines with different weights shared blocks. A link on the way to the folder had been switched during a start, or a parent renamed. Or the index file, the load format or
remote code chose other weights from the same folder.

**Cause.** The check looked at the folder and the links that its path spells out, and the digest at files of weights alone.

**Fix.** The plug-in follows the path as the kernel does, and every link and file on it must be older than the engine. Index and configuration files are hashed, and the load format is in the
identity. Remote code and other loaders are declined, and `--weights-version` no longer excuses weights that cannot be vouched for.

**What failed.** Times alone cannot judge a parent folder. A rename changes its `ctime` and its own parent's, and so does making a file in each, as happens to `/tmp` in every start. Taking equal `ctime`
and `mtime` for innocence misses a rename that a new file follows. vLLM calls no method of a connector before it loads the weights, but it does import the module while it checks its
configuration. So the import notes each step's inode in that configuration. Without such a note, a doubtful folder is declined.

**Tests.** `test_weights_that_are_switched_during_the_start_are_declined`, and the lists of differences and of declined set-ups in `tests/storage/test_plugin.py`.

**Cost.** Models with remote code or streamed weights move no blocks. On live vLLM a plain model still loaded 1,408 of 1,500 tokens from a peer and from the store, with log-probabilities within 0.00001 of a cold compute.
