# Stored blocks are named by every flag of the processor

**Found by** the project's checks.

**How it showed.** `test_an_engines_stored_blocks_serve_their_tenant_and_no_stranger` read 0 of 2,048 tokens on any other kind of machine than the one that recorded its archive.

**Cause.** On a CPU, the plug-in puts the whole `flags` line of `/proc/cpuinfo` into a block's identity. That line also has the kernel's mitigations.

**Fix.** The fake engine now has the same flags everywhere, and 92908b1b recorded the archive again, with that release's own plug-in. The test's assertions are unchanged.

**Still open.** A new kernel turns a CPU engine's stored blocks cold. Naming them by the instruction sets alone would do the same once, to every block that is stored today, so the fix needs bridges to read under both names.

**Test.** That test, and `test_blocks_serve_a_processor_whose_kernel_lists_another_mitigation`, which is expected to fail.

**Cost.** None.
