# Codex's web search and grammars were left out with no error

**Found by** an independent test (by a model), on llama.cpp and vLLM.

**How it shows.** With Codex's header, a `web_search` with `external_web_access: true` gets 200 and no search, and a call of `apply_patch` can break its grammar. Other clients get 400 for both.

**Cause.** No engine can do either, and Codex sends both unasked, so its requests are excepted.

**Given up.** The proposed fix was to refuse a live search, as one that the user had chosen. But Codex's source (`resolve_web_search_mode_for_turn`) turns the default search into a live one whenever it runs without a sandbox.
That request is the same as one whose user asked for a search, so a refusal would end every such session at its first turn. A refusal of the grammar would do so for every session that offers `apply_patch` with one. Failing a call that breaks it would end a turn from which Codex recovers, since it parses the input itself and tells the model.

**A second attempt** recorded what Codex 0.183 sends under six settings.

| Model's name | `web_search` | Sandbox | Search offered | Grammar |
|---|---|---|---|---|
| `coder` | Default | Yes | Cached | None |
| `coder` | Default | No | Live | None |
| `coder` | `live` | Yes | Live | None |
| `coder` | `live` | No | Live | None |
| `coder` | `disabled` | No | None | None |
| `gpt-5.5` | Default | Yes | Cached | `apply_patch` |

The earlier argument was half wrong. Codex states its `sandbox_mode` in `client_metadata`, so a live search beside a sandbox is known to be its user's choice. That now gets a 400, which names the setting. The manual's settings gain `web_search = "disabled"`, and with them Codex sends nothing that is left out.

**What remained** was what Codex sends unasked. Rows two and four are the same request, so no rule can serve one and refuse the other. Deleting the exceptions would end the bug, but also every session that has the last release's settings, for a tool that its user never asked for. We also considered showing the model a function named `web_search`. Every call of it would fail at the client, so that only wastes turns.

**Fix.** The exceptions are deleted after all. The API promises that nothing which could change an answer is left out, and a clear refusal ranks above a silent loss. The manual's settings send neither tool, and each 400 names its remedy. Codex 0.183 ran against a scripted engine:

| Model's name | `web_search` | Outcome |
|---|---|---|
| `coder`, with a sandbox and without | `disabled` | A turn with a call was completed |
| `openai/gpt-oss-120b` | `disabled` | The same |
| `coder`, with a sandbox and without | Default | One request. Codex printed the 400, which names the setting, and exited with 1 |
| `gpt-5.5` | `disabled` | The same, with the advice to use another name |

**Cost.** Every Codex without that setting must get it at the upgrade. One that used an alias with OpenAI's name must change that, and loses its `apply_patch` tool with the grammar. Stand-ins take both as before.

**Tests.** `test_the_search_that_codex_offers_unasked_is_not_left_out_in_silence`, `test_codexs_search_and_grammars_are_refused_with_the_setting_that_ends_them` and `not_even_codex_is_spared_a_refusal_of_its_search_and_its_grammars`. The last two replace tests of the exceptions.
