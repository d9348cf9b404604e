# Routers with different tokenisers gave different answers

**Found by** an independent test of operators' tools (by a model).

**How it showed.** A host joined without `--tokenizer`. The same text got one answer there and another elsewhere, and the
cluster was called healthy.

**Cause.** A stand-in's answer follows from tokens, which the router makes, and a definition left the tokeniser out.

**Fix.** A stand-in's entry in the ledger has a digest of the vocabulary, the templates and the special tokens, taken from
the router that defined it. It is of the parsed files, so layout, order and line ends do not count. A router that differs
answers text with 503, still serves token ids, and is named in every router's verdict. The digest is outside the block keys,
so no cache is lost. A definition from an earlier release takes the tokeniser of the first router that notes one.

Engines tokenise for themselves, so a router's tokeniser cannot change their answers, and is not compared.

Two routers that define a new model in the same instant each trust their own tokeniser until a node has passed the earlier
proposal on.

**Tests.** `test_a_router_with_another_tokeniser_refuses_text_until_the_model_is_redefined`, and those in
`prompt/identity.rs` and `ledger/models.rs`.

**Cost.** Changing a stand-in's tokeniser needs `redefine`, or a plain `up`. Loading a tokeniser parses its file once more.
