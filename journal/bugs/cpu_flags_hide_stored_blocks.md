# Stored blocks are named by every flag of the processor

**Found by** the project's checks.

**How it showed.** `test_an_engines_stored_blocks_serve_their_tenant_and_no_stranger` read 0 of 2,048 tokens on any other kind of machine than the one that recorded its archive.

**Cause.** On a CPU, the plug-in puts the whole `flags` line of `/proc/cpuinfo` into a block's identity. That line also has the kernel's mitigations.

**Fix.** Blocks are named by the flags of vector and matrix instructions alone. The plug-in gives the bridge both identities, and that also reads and lends blocks under the former name.
So what 0.2.0 stored still loads, for as long as the flags stay as they were. The fake engine has the same flags everywhere, and 92908b1b recorded the archive again with that release's own plug-in.

**Tests.** That test, and `test_only_instruction_sets_keep_two_processors_blocks_apart`.

**Cost.** On a CPU, each load from the store takes a second lookup. A bridge of 0.2.0 there does not find what a later one has stored, though it can copy from it. GPUs have one name as before.
