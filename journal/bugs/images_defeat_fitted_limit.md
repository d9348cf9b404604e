# SGLang calls a chat with images too long (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** With a window of 65,536, 30,000 tokens of text and a limit of 32,000, chats with 3 to 16 images got a 400. As many tokens of text were answered. The engine was scripted from SGLang's source.

**Cause.** SGLang's `/tokenize` counts no images, and `fit_to_window` lifts the limit only if the text alone rules it out.

**Proposed fix,** not tried. If SGLang refuses a chat with media for its length, send it once more with no limit.

**Test.** `test_sglang_answers_a_chat_whose_limit_fits_beside_its_text_but_not_its_images`, which is expected to fail.
