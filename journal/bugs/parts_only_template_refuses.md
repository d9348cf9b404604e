# SmolVLM's and Idefics' templates refused converted requests

**Found by** an independent test of clients (by a model), as a lead.

**How it showed.** It did not repeat for vLLM or stand-ins, in some 50 kinds of request. For SGLang, any request with a plain string got a 400 that said that the template leaves it out.

**Cause.** These templates print only lists of parts. vLLM makes a list of a string, and SGLang, as the router models it, does not.

**Fix.** For SGLang, every message is sent as a list if the template prints nothing for a string.

**Test.** `a_template_that_reads_only_parts_gets_them_from_sglang`. No live SGLang was tried.

**Cost.** None.
