# llama.cpp refused or misread four kinds of converted request

**Found by** an independent test of clients (by a model), on build 9222.

| How it showed | Cause | Fix |
|---|---|---|
| A session got 400 from its first search for tools on | References were passed on if the template printed them, but llama.cpp takes no such part | They are written out for it |
| A continued answer's reasoning came back as new | Only the repeated text was taken off | So is the reasoning before it |
| `skip_special_tokens: false` had no effect | llama.cpp lacks it | It is refused |
| An empty stop sequence gave an empty answer | The router ignored it, but passed it on | It is left out |

**Cost.** A client that sends `skip_special_tokens: false` to llama.cpp now gets an error, where the field was ignored. References that are written out take room in the prompt. It was timed only [together with the other fixes](../cost-of-fixes.md).

**Test.** `test_llama_cpp_is_sent_nothing_that_it_would_misread` and the test before it.
