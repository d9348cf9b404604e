# An answer broke its strict schema, with status 200

**Found by** an independent test (by a model), on live vLLM.

**How it showed.** With a format beside a tool and Qwen3-Coder's parser, 6 of 6 answers had a line break before an enum's value, or a string in place of an object.

**Cause.** The router turns such a format into a forced call. The engine's grammar allows white space around an argument, which its parser keeps. The parser also makes a string of an argument with no `type`, and the router spelt that out only for references to definitions. Nothing checked the result.

**Fix.** Whatever a format refers to [becomes a definition](final_answer_takes_tools_definition.md), so it gets its type. A finished answer has [its own arguments](right_final_answer_gets_502.md) checked for what a parser can spoil: names, types, fixed values, and white space that breaks a length or a pattern. If it fails, it is a 502 or the stream's error.

**Test.** `test_an_answer_that_its_engines_parser_has_spoilt_is_an_error`, and those in `prompt/src/schema_check.rs`.

**Cost.** The schema is kept until the answer ends, and both are parsed once more. A pattern is tried only on strings of up to 256 bytes.

**Rejected.** The `jsonschema` crate. We found no setting that bounds its work, and a client's schema of 90 definitions can ask for 2^90 steps on a thread that serves others. Trimming the string would give an answer in place of the error, but a stream has already sent it.
