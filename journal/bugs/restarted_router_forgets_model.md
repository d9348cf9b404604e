# A restarted router forgot a model whose workers were down

**Found by** an independent test of operators' tools (by a model).

**How it showed.** The model's clients got 503 until the routers restarted, and then 404. The outage's alert ended too.

**Cause.** Models were those that workers had offered to this process.

**Fix.** They come [from the ledger](restart_answers_with_other_model.md), which also says that the last worker was lost. That
counts as an outage for an hour, and after that as refusals do. The model gets 503 for good.

**Test.** `test_a_model_without_workers_is_an_outage_unless_they_were_stopped`.

**Cost.** A retired model's clients get 503, and no longer 404 after a restart.
