# A continued answer's stream comes at once

**Found by** an independent test of 57a0a01 (by a model).

**How it showed.** On a live vLLM with DeepSeek-R1's template and parser, a streamed message that continued an answer gave no text until the model had finished, and then all of it in one delta.

**Cause.** That parser gives the whole continuation as reasoning, and the router holds such reasoning back until it sees whether text follows.

**Fix.** None. 57a0a01 stays, because without it real reasoning was given as the text, which is worse.

Knowing that [the engine has a parser](../inline-reasoning.md) does not cure it. Both DeepSeek-R1's, which takes a continuation for reasoning, and those that report a real new thought are parsers, and their first deltas look alike.

**Test.** `test_a_continuation_that_a_parser_takes_for_reasoning_is_streamed`, which is expected to fail.

**Cost.** This is a regression from 7e7d1f8 (9bb35fe gave no text at all), and the price of that commit. With such a parser the client gets only pings until the model has finished, as in 11 of 11 answers, though the text is right.
A continuation that quotes `</think>` has its first part given as reasoning. Qwen 3, Nemotron and Gemma 4 still streamed on vLLM 0.32.0.
