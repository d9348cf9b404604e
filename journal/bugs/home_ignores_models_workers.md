# Cells get a model's conversations by their workers of all models (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** A model had 7 workers in cell a and 1 in b, and each cell had 8 in all. Cell b became the home of 36 of its 80 conversations, and refused 122 of their 432 turns, while a's 7 workers were under a third busy. With 4 in each cell, none was refused.

**Cause.** A cell has one weight, the sum of all models' workers (`Survey::workers`, `Sight::size`), and `Map::draw` uses it for every model. `--cell-weight` is one number too. Conversations that began while b was quiet [never leave](shrunken_cell_keeps_its_conversations.md).

**A fix that the cause suggests,** not tried. Give a cell a weight for each model.

**Test.** `test_a_models_conversations_are_shared_by_that_models_workers`, which is expected to fail. It counts the homes, and makes no overload.
