# Engines of different layouts or secrets deleted each other's blocks

**Found by** an independent test of the fixes to the store (by a model).

**How it showed.** A bridge with another block secret, or a sound engine with another number of ranks, deleted the stored blocks of each prompt that it saved.

**Cause.** A block's name covers its layout and secret, but the hash that it ends with does not, since routers index that. The catalog took a second run with the same end for a misplaced one. Reads and reports of damage went by the end alone.

**Fix.** Engines' runs may share an end. Reads and reports of damage give the name too.

**Test.** `saves_with_another_layout_or_secret_replace_nothing` in `crates/server/src/transfer/tests/restarts.rs`.

**Cost.** Eight more bytes for each block in a request to read. A folder with such twins is marked `blocks-v4` at the next start, which 9bb35fe refuses.

**Other ways.** Outvoting bridges, like stand-ins, would not have helped engines that differ for good reasons.
