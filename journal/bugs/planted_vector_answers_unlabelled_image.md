# A tenant could plant a vector under another's image

**Found by** an independent test (by a model), on live vLLM. A tenant that sent no `uuid` got the vector of another's image, 5 times of 5.

It has the cause, the fix and the test of [`embedding_gets_other_tenants_image`](embedding_gets_other_tenants_image.md). Its script holds on live vLLM with that fix.
