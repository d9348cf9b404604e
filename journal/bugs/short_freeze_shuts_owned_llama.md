# A short freeze shut an owned llama.cpp for 13 s

**Found by** an independent test (by a model) of the fixes after 0.3.0, on scripted engines. No release had it.

**How it showed.** At 60 prompt tokens a second, a freeze of 2.2 s of the engine or its bridge got 4 to 6 requests a 429. 0.3.0 answered them all within 3 s.

**Cause.** [After a silence](../strangers.md), requests waited for a trial of at least 600 tokens, though nothing that it shows can change the verdict on a llama.cpp with an owner.

**Fix.** That engine serves again once its listing has shown the same model and kind.

**What remains.** A slow engine with no owner needs its trial, so its requests still wait for that, and can be refused. An owned vLLM or SGLang is tried too.

**Cost.** The engine is not timed afresh after a silence, but only by its traffic.

**Test.** `test_an_owned_llama_cpp_serves_after_a_silence_with_no_trials_prompt`.
