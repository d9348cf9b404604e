# A killed engine's scheduler kept the plug-in's socket

**Found by** an independent test of connectors (by a model), on live vLLM.

**How it showed.** After `kill -9` of `vllm serve` and a restart, every cold prompt waited 6.5 s and no block moved.

**Cause.** The bridge served one connection until it closed, and the orphan never closed it. The new plug-in's questions lay unread in the backlog.

**Fix.** The bridge serves the plug-in that connected last. Declined ones are kept open, so that two ranks do not displace each other for ever.

**Test.** `test_a_new_engine_moves_blocks_while_its_predecessor_keeps_the_socket`.

**Cost.** None.

**Rejected.** Closing the connection whenever the engine may have been replaced would also cut off a healthy plug-in after each silence, and lose the list of blocks that it can lend.
