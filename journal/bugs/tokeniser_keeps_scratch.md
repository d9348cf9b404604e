# The tokeniser kept its largest working memory for good

**Found by** an earlier check (by a model).

**How it showed.** After one word of 900 KB, a router held up to 85 MiB for each thread, outside `--request-mib`.

**Cause.** The library's pool of buffers is private, and never shrinks.

**Fix.** A piece of over 64 KiB is led through the library's stages with buffers that are then freed. One stage, which marks the starts of words, is private and had to be written again.

**Test.** `a_giant_word_leaves_no_memory_behind`. `the_tokens_are_the_librarys` compares both ways on six kinds of tokeniser. On six downloaded ones, among them T5's, XLM-R's and BERT's, a router's tokens for long texts equalled those of the Python library.

**Cost.** Such a piece starts with an empty cache of words. Prompts are taken in pages of 16 KiB where the tokeniser allows it, and those are not affected. The stages are public but undocumented, so a new release of the library may need changes here.
