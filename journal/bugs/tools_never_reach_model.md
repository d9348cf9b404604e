# Tools or their descriptions were left out of the prompt, with status 200

**Found by** an independent test of clients (by a model).

| How it showed | Cause | Fix |
|---|---|---|
| Mistral's templates printed no tools without a message from the user | The router's check marked no tool | It marks one that must be shown, and refuses the request |
| A deferred tool was forced, unseen | The choice did not load it | It does. `required` loads all if all are deferred |
| A namespace's description was lost | It went with the first tool, which could be withdrawn or deferred | It goes with the chosen tool, or the first that is shown |

**Cost.** Requests whose tools a template drops are refused, where they had been answered without them. Tools that are loaded and schemas that are repeated lengthen the prompt. The first three fixes were timed only [together with the others](../cost-of-fixes.md), and the last two not at all.

**Test.** The three tests about tools in `crates/prompt/tests/prompt/meanings.rs`.

**Two more,** listed as `tools_dropped_unseen`:

| How it showed | Cause | Fix |
|---|---|---|
| SmolLM3's template dropped the tools when the system text said `/system_override` | The marks hid that word | Beside tools, a system message keeps its text after its mark, in the router's check and the bridge's. The request is refused |
| Gemma 4's and gpt-oss's printed no `$defs`, and nothing inside `anyOf` | They print schemas in a syntax of their own | The router tries seven keywords on the template. A tool that uses one which is not printed gets its whole schema in its description |

`tools_that_a_word_makes_a_template_drop_are_missed`, `test_tools_that_a_template_drops_at_a_word_are_missed` and `a_schema_that_a_template_prints_in_part_is_shown_whole` show them.
The check now renders the system text, and such a tool's schema is in the prompt twice.

**Constraints, and routers without `--tokenizer`.** The trials now cover 32 keywords, among them `pattern`, `minimum` and `default`. A bridge makes the same trials through its engine's rendering, for the keywords that a request uses, and changes the descriptions itself.
Of 114 of `trl`'s templates, 12 had lost `pattern` and `minimum`, and none does now. On live vLLM with Gemma 4's template and no tokeniser, a prompt with a `pattern` grew from 91 tokens to 120.
The tests are `so_is_one_whose_constraints_it_leaves_out`, `test_a_schema_that_the_engines_template_prints_in_part_is_missed` and `test_a_bridge_repeats_only_the_schemas_that_its_engine_prints_in_part`.
On such templates more tools have their schema twice, and without a tokeniser the bridge parses each request's tools.

**The trials of keywords are gone.** They had one shape for each keyword, and templates also choose by type and depth: Gemma 4's and gpt-oss's leave out the `enum` of a number. More shapes would only have moved the hole.
One trial now shows whether a template prints a schema as JSON. If not, every tool with arguments gets its schema in its description, and a request whose descriptions are not printed gets a 400.
That is so on 19 of `trl`'s 118 templates, which pay for each schema twice. On the others a bridge no longer parses each request's tools.
The tests are now `a_schema_is_shown_whole_unless_the_template_prints_it_as_json`, `test_a_keyword_that_a_template_prints_only_for_some_types_is_shown` and the two before it.
