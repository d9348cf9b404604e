# Two kinds of session with `</think>` were refused on every turn

**Found by** an independent test of clients (by a model). No release has it: it came with the fix for [text_before_think_tag_is_dropped](text_before_think_tag_is_dropped.md).

| How it showed | Cause | Fix |
|---|---|---|
| Reasoning in an answer's text that ended with ` </think>` got a 400 on DeepSeek's templates | A tag after a space counted as quoted | It does not if it ends its line |
| gpt-oss's template refused a text that quoted the tag beside a call | The answer was given blank reasoning whatever the template | A template whose source lacks the tag gets none |

**Test.** `a_quoted_end_of_thinking_cuts_no_answer` and `a_template_that_knows_no_end_of_thinking_is_given_no_blank_reasoning`.

**Cost.** A bare mention at the end of a line is taken for the end of reasoning. Reasoning that ends with a space, the tag and more text on that line is still taken for a mention. Without `--tokenizer`, every template gets the blank reasoning.

**Since then** the rules about quotes and spaces, and their tests, have been [replaced by asking the engine](../inline-reasoning.md).
