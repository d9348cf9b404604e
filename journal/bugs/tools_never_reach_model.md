# Tools or their descriptions were left out of the prompt, with status 200

**Found by** an independent test of clients (by a model).

| How it showed | Cause | Fix |
|---|---|---|
| Mistral's templates printed no tools without a message from the user | The router's check marked no tool | It marks one that must be shown, and refuses the request |
| A deferred tool was forced, unseen | The choice did not load it | It does. `required` loads all if all are deferred |
| A namespace's description was lost | It went with the first tool, which could be withdrawn or deferred | It goes with the chosen tool, or the first that is shown |

**Test.** The three tests about tools in `crates/prompt/tests/prompt/meanings.rs`.

**What stays.** SmolLM3's template drops the tools when the system text says `/system_override`, which the marks hide. Templates that print only part of a schema, such as no `$defs`, are not noticed. Neither was tried. `test_tools_that_a_template_drops_at_a_word_are_missed` is expected to fail, as `tools_dropped_unseen`.
