# Any client got Codex's exemptions

**Found by** an earlier check (by a model).

**How it showed.** A web search with `external_web_access`, or a grammar on a tool called `exec`, was dropped with status 200 whoever sent it. So was `safeguards`.

**Cause.** Codex was recognised by the tools themselves, which any client may send.

**Fix.** A request is Codex's only if it has `client_metadata`, which Codex sends and OpenAI's SDK does not. On engines `safeguards` gets a 400. An earlier run of Claude Code, in `formats.md`, showed that it behaves alike whether the field is ignored or refused; we did not run it again.

**Test.** `only_codex_is_spared_a_refusal_of_its_search_and_its_grammars`. Two older tests had the exemptions without that field, or with `safeguards`.

**Cost.** Claude Code's `auto` mode makes one more round trip. A Codex too old to send the field must turn its search off. For Codex itself the two exemptions remain, as it could not work without them.

The exemptions and their test have [since been deleted](codex_demands_are_dropped.md).
