# Evicted blocks stayed credited, in two ways

**Found by** an independent test from field reports (by a model).

**How it showed.** A hybrid model's evicted prompt was credited for good after its bridge restarted. So was a conversation that SGLang had announced twice.

**Cause.** The mirror follows the first cache group that seems to have full attention. vLLM's offloading connector announces copies with no kind, so one of those could choose the sliding window's group. And a second store of a block counted as a second copy, which is right for vLLM but not for a radix tree.

**Fix.** Only an event about the device chooses the group. For SGLang a block is held once.

**Test.** `an_offloaded_copy_does_not_choose_the_group_that_is_followed` and `a_node_that_a_radix_tree_announces_again_goes_with_its_one_removal`.

**Cost.** Copies in CPU memory that are announced before any block on the device earn no credit.
