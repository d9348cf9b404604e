# The plug-in made vLLM's forced reset fail

**Found by** an independent test of answers (by a model), on live vLLM.

**How it showed.** `/reset_prefix_cache?reset_running_requests=true` failed under load. A reset after new weights then never reached the plug-in, which went on sealing blocks under the old name.

**Cause.** The plug-in keeps a finished request's blocks until they are saved. vLLM cannot pre-empt such a request, and raises before it calls the connector.

**Fix.** That endpoint exists only in development mode, which is declined from the start. A declined plug-in holds no blocks.

**Test.** The case `--development` of `test_an_untested_engine_is_declined_by_name_and_serves_as_before`.

**Cost.** An engine in development mode moves no blocks.
