# A converted request was written for one kind of engine, and sent to another

**Found by** an independent test of clients and connectors (by a model).

**How it showed.** Among vLLMs, llama.cpp ignored a forced tool and SGLang a constraint. Among llama.cpps, vLLM's answer lost its start. All had status 200.
A thinking budget of zero also reached engines that ignore it.

**Cause.** The dialect was that of most of the model's engines, even if those served another tenant. And zero equals false, which asks for nothing.

**Fix.** The request is written for each kind that the tenant may use. [Each attempt takes the wording for its engine](wording_pins_request_to_dead_kind.md).
Most requests read alike to all. Any budget counts as asked for.

**Rejected.** Keeping every converted request to one kind would leave the others idle.

**Tests.** `tests/api/test_dialects.py`.

**Cost.** A model with several kinds of engine has each converted body written once for each.
