# Some cancelled streams were charged far too little

**Found by** an independent test (by a model), as leads. All three repeated when events held several tokens.

| How it showed | Cause | Fix |
|---|---|---|
| Arguments of 363 tokens were charged 108 | Each `\u` escape counted as a space | Escapes are decoded, also across events |
| With `echo: 0`, an event of 50 tokens was charged 1 | Anything but `false` counted as true | The flag is read as Pydantic does. Reasoning and calls are never taken for an echo |
| Without a tokeniser, 1,500 bytes of code were charged 38 tokens, and 300 emoji 2 | Words were counted | Runs of letters, digits and marks are counted, and long runs by their length |

**Test.** `test_escaped_arguments_are_charged_as_the_text_that_they_stand_for` and the two after it.

**What is left.** Without a vocabulary the count is meant to be too low, so that nobody is overcharged. Escapes that the model itself wrote count as their characters. With a true `echo`, the tokens in each answer's first event count as one.

**Tried.** At a third of a token for each kana, stock Japanese phrases were charged 734 tokens where XLM-R's vocabulary needs 403, so kana cost a sixth. Samples of JSON, Chinese and Russian came to 57 to 70% of that vocabulary's count.
