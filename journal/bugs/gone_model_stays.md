# A model that had left made requests without `model` fail

**Found by** an earlier test of clients (by a model).

**How it showed.** After a second model's only worker had stopped cleanly, a request without `model` still got 400.

**Cause.** A router counted every model that it had ever been offered.

**Fix.** A model counts, and is in `/v1/models`, while it has a worker or [its last was lost](restart_answers_with_other_model.md).
One that no router saw go counts only at a router that has met its workers. Otherwise `up --model b`, in a folder that
once ran `--model a`, would refuse such requests: `up` stops its routers first.

**Test.** `test_a_model_without_workers_is_an_outage_unless_they_were_stopped`.

**Cost.** None.
