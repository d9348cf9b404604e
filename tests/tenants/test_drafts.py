"""What an engine's speculation shares between tenants."""

import itertools
import random

import pytest
from engine import Engine
from fleet import ask
from test_isolation import serve, verdict


def speculating(nodes, has_table, joined=1, others=0):
    """With a table, it drafts any answer that it has given. Its events have `joined` steps each,
    and `others` of other clients' drafts are accepted between two readings of its counter."""
    table, accepted, readings = set(), [0], itertools.count()

    def metrics():
        count = accepted[0] + others * next(readings)
        return Engine.metrics(engine) + b"vllm:spec_decode_num_accepted_tokens_total %d\n" % count

    def on_probe(handler, body):
        if "allowed_token_ids" not in body:
            return False
        prompt, count = tuple(body["prompt"]), body["max_tokens"]
        tokens = random.Random(str(prompt)).choices(body["allowed_token_ids"], k=count)
        step = 2 if has_table and prompt in table else 1
        table.add(prompt)
        accepted[0] += count - count // step
        handler.open_stream()
        for at in range(0, count, step * joined):
            handler.say("", token_ids=tokens[at : at + step * joined])
        return handler.close_stream()

    engine = nodes.engine(metrics=metrics, on_probe=on_probe)
    return engine


@pytest.mark.parametrize("blur", [{}, {"joined": 4}, {"others": 50}], ids=str)
@pytest.mark.parametrize("has_table", [True, False])
def test_only_an_engine_that_drafts_from_no_other_answer_is_shared(nodes, has_table, blur):
    router, bridge = serve(nodes, speculating(nodes, has_table, **blur), owned_by="acme")
    statuses = [ask(router, "a secret", it, max_tokens=4).status for it in ("acme", "globex")]
    expected = ([200, 403], ["backed"]) if has_table else ([200, 200], ["honoured"])
    assert (statuses, verdict(bridge)) == expected


def test_trust_in_a_connector_does_not_cover_drafts(nodes):
    engine = speculating(nodes, has_table=True)
    router, _ = serve(nodes, engine, "--trust-engine-cache", owned_by="acme")
    assert ask(router, "a secret", "globex", max_tokens=4).status == 403


def test_an_engine_that_fails_at_the_trial_serves_its_owner(nodes):
    engine = speculating(nodes, has_table=False)
    engine.on_probe = lambda handler, body: "allowed_token_ids" in body and handler.reply({}, 500)
    router, _ = serve(nodes, engine, owned_by="acme")
    assert [ask(router, "a", it, max_tokens=4).status for it in ("acme", "globex")] == [200, 403]
