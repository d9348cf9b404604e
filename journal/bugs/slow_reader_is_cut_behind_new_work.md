# A slow reader's stream is cut behind new work

**Found by** a check of the documents (by a model).

**How it showed.** A client stopped reading a stand-in's stream for 26 s, so its job was cancelled. When it read on, another tenant had eight closed loops of cold prompts on the only worker. The stream got no token for 9.3 s and ended in an error, while 34 new requests were accepted.

**Cause.** The job started again in the batch class, so that no client could go ahead of every tenant by not reading. That class gets nothing while any interactive work waits.

**Fix.** It starts again in the class of its tenant's new requests, where tenants share fairly. That is no more than its client could have by resuming. The case now ends whole.

**Still open.** It is not put ahead of new work, as other accepted answers are. So a batch tenant's stream is still cut beside a flood. The first class would let a tenant have many long prompts computed ahead of everyone, at a moment of its choice. A fix needs a budget for that, and none was tried.

**Tests.** `test_a_slow_readers_stream_goes_on_beside_another_tenants_flood`, whose batch case is an expected failure. `an_answer_goes_on_ahead_of_new_work_unless_its_client_dropped_it` demanded the batch class, and now demands the interactive one.

**Cost.** Such jobs now compete with other tenants' requests. The fairness benchmark's flood of unread streams was not run again.
