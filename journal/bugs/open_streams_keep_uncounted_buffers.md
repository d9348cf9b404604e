# Open streams keep buffers that are not counted (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** With 500 open streams, a router whose flags allow 220 MiB held 483. Each body had 900 KB of earlier thinking in blocks of 3,000 bytes, which the template does not print. In blocks of 5,000 it held 63 MiB.

**Cause.** `Tokenizer::render_chat` sizes its output by the body, less strings of 4 KiB or more. `Printed::finish` keeps all that capacity, and `Prompt::held_bytes` counts only the text.

**Proposed fix,** not tried. Shrink the buffer in `Printed::finish`, or count its capacity.

**Test.** `test_open_streams_whose_bodies_dwarf_their_prompts_stay_within_the_stated_memory`, which is expected to fail.
