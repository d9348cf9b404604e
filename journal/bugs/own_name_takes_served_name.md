# A later worker took an engine's other name

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** A stand-in whose `--model` was an alias of an engine answered for it, and nothing was reported.

**Cause.** A model's own name outranked the order of listing.

**Fix.** The order decides, and an own name only breaks ties. The later worker is called misconfigured. It is not turned away, so
that it can take the name over once the first model has gone.

**Test.** `test_a_later_model_does_not_take_an_engines_other_name`.

**Cost.** A bridge that offers another's alias or adapter as its model idles while that one is served.
