# The checks failed on a fresh machine

**Found by** a run in a new clone.

**How it showed.** The download of real tokenisers died with "timeout is too large". An old `target/` hid it.

**Cause.** Only two Python packages were pinned, and `huggingface_hub` 2.10.0 crashes if the environment sets a huge timeout.

**Fix.** The script sets that timeout itself. `constraints.txt` locks every Python package that the checks install, and Helm, Kubernetes and etcd have exact versions.

**Test.** `crates/prompt/tests/real/run --prepare` in a new clone.

**Cost.** The lock must be written again when a dependency changes. Debian's packages follow their release, and are not pinned.
