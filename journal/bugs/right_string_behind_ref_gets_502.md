# A right string behind a reference got a 502

**Found by** an independent test (by a model) of [the fix for inherited types](root_combinator_escapes_schema_check.md), which caused it.

**How it showed.** `"94110"` was refused behind a local reference that was percent-encoded, or began with the schema's `$id`.

**Cause.** The check could not follow either spelling, and so took the string for a number that a parser had spoilt.

**Fix.** It follows both, and anchors. A `type` of `string` beside any other reference also ends the doubt.

**Test.** `every_spelling_of_a_local_reference_is_followed`.

**Cost.** One pass over the schema for its anchors.
