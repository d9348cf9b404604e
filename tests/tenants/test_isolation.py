"""An engine serves two tenants only while it is known to keep them apart."""

import itertools
import json
import random
import socket
import struct
import threading
import time

import pytest
from cluster import eventually
from engine import MODEL, Engine, removed
from fleet import ask, credit, metric, pair
from tenancy import id_of, open_salt

GREETING = b"\xff" + bytes(8) + b"\x7f\x03\x00NULL" + bytes(48)


def tokens(count):
    return random.choices(range(300, 8000), k=count)


def usage(prompt, cached):
    details = {"prompt_tokens_details": {"cached_tokens": cached}}
    counts = {"prompt_tokens": len(prompt), "completion_tokens": 1, **details}
    return {"choices": [{"text": "a", "finish_reason": "length"}], "usage": counts}


def owner(nodes, tenant):
    return ["--engine-owner", tenant, "--tenant-id", id_of(nodes, tenant)]


def serve(nodes, engine, *flags, owned_by=None):
    nodes.list_tenants("acme", "globex")
    flags += tuple(owner(nodes, owned_by) if owned_by else ())
    router, bridge = nodes.router(), nodes.bridge(engine, *flags)
    nodes.ready()
    return router, bridge


def verdict(bridge):
    names = ("pending", "honoured", "ignored", "unproven", "backed")
    return [it for it in names if metric(bridge, f'bridge_salt_check{{result="{it}"')]


def fall_silent(engine, bridge):
    before = bridge.log().count("stopped answering")
    engine.thawed.clear()
    eventually(lambda: bridge.log().count("stopped answering") > before, "the bridge to notice")


def statuses(router):
    return [ask(router, tokens(40), it, max_tokens=1).status for it in ("acme", "globex")]


def test_an_engine_that_loses_the_trials_prompt_does_not_pass(nodes):
    """It has one slot and ignores salts, and another client comes before each stranger."""
    last = {"salt": None, "prompt": []}

    def one_slot(handler, body):
        prompt, held = body["prompt"], last["prompt"] * (last["salt"] == body.get("cache_salt"))
        if len(prompt) > 1:
            last.update(salt=body.get("cache_salt"), prompt=prompt)
        shared = min(len(held), len(prompt) - 1)
        return handler.reply(usage(prompt, shared * (held[:shared] == prompt[:shared])))

    router, _ = serve(nodes, nodes.engine(has_events=False, on_probe=one_slot), owned_by="acme")
    assert statuses(router) == [200, 403]


def test_llama_cpp_serves_one_tenant_even_if_a_stranger_happens_to_miss(nodes):
    router, _ = serve(nodes, nodes.engine(owner="llamacpp"), owned_by="acme")
    assert statuses(router) == [200, 403]


@pytest.mark.parametrize("owned_by, barred", [("acme", 0), (None, 1)])
def test_llama_cpp_raises_the_alert_only_if_it_has_no_owner(nodes, owned_by, barred):
    _, bridge = serve(nodes, nodes.engine(owner="llamacpp"), owned_by=owned_by)
    assert verdict(bridge) == ["ignored"] and metric(bridge, "bridge_cache_barred") == barred


@pytest.mark.parametrize("owner", ["vllm", "sglang"])
@pytest.mark.parametrize("honours_salts, result", [(True, "honoured"), (False, "ignored")])
def test_an_engine_with_default_flags_is_judged_by_what_it_does(
    nodes, owner, honours_salts, result
):
    settings = {"owner": owner, "honours_salts": honours_salts}
    router, bridge = serve(
        nodes, nodes.engine(reports_hits=False, has_events=False, **settings), owned_by="acme"
    )
    eventually(lambda: verdict(bridge) == [result], "the verdict")
    assert statuses(router) == [200, 200 if honours_salts else 403]


def test_other_clients_hits_in_the_counters_prove_nothing(nodes):
    """It has no cache for the trial, while another client hits whenever a trial's owner should."""
    seen, other = set(), tokens(3000)

    def beside(handler, body):
        prompt = (body.get("cache_salt"), *body["prompt"])
        handler.rank.hits += len(other) * (prompt in seen)
        handler.rank.queries += len(other) * (prompt in seen)
        seen.add(prompt)

    engine = nodes.engine(reports_hits=False, honours_salts=False, capacity=0, on_probe=beside)
    router, bridge = serve(nodes, engine, owned_by="acme")
    eventually(lambda: verdict(bridge) == ["unproven"], "the verdict")
    assert statuses(router) == [200, 403]


def test_counters_prove_an_engine_that_has_other_clients(nodes):
    turns, other = itertools.count(), tokens(320)

    def beside(handler, body):
        if len(body["prompt"]) == 600 and next(turns) % 3:
            handler.rank.prefill(other, None)

    router, _ = serve(nodes, nodes.engine(reports_hits=False, on_probe=beside))
    assert statuses(router) == [200, 200]


def test_a_ranks_counters_prove_it_while_another_rank_is_busy(nodes):
    def beside(handler, _):
        if handler.rank.number == 0:
            engine.ranks[1].prefill(tokens(320), None)

    engine = nodes.engine(reports_hits=False, has_events=False, rank_count=2, on_probe=beside)
    _, bridge = serve(nodes, engine)
    assert verdict(bridge) == ["honoured"]


def test_counters_prove_an_engine_whose_other_clients_hide_three_last_hits(nodes):
    def blur(handler, body):
        asked.append(prompt := body["prompt"])
        if len(prompt) == 1200 and asked.count(prompt) == 2 and len(hidden) < 3:
            hidden.append(handler.rank.prefill(tokens(700), "another client"))

    asked, hidden = [], []
    _, bridge = serve(nodes, nodes.engine(reports_hits=False, on_probe=blur))
    assert len(hidden) == 3
    assert verdict(bridge) == ["honoured"]


def test_counters_prove_an_engine_whose_other_clients_hide_every_hit_for_a_moment(nodes):
    def blur(handler, body):
        if len(body.get("prompt", ())) >= 600:
            asked.append(time.monotonic())
            if asked[-1] < asked[0] + 0.6:
                handler.rank.prefill(tokens(700), "another client")

    asked = []
    _, bridge = serve(nodes, nodes.engine(reports_hits=False, on_probe=blur))
    assert verdict(bridge) == ["honoured"]


def test_counters_prove_an_engine_that_is_listed_under_two_names(nodes):
    """As in a live engine, prompts that come at nearly the same time share a step."""
    step = threading.Barrier(2)

    def batch(handler, body):
        if len(body["prompt"]) >= 600:
            try:
                step.wait(0.1)
            except threading.BrokenBarrierError:
                step.reset()

    router, engine = nodes.router(), nodes.engine(reports_hits=False, on_probe=batch)
    names = [engine.address, nodes.proxy(engine.address).address]
    urls = ",".join(f"http://{it}" for it in names)
    bridge = nodes.node("bridge", [f"--engines={urls}"], []).answers("/live")
    eventually(lambda: metric(bridge, 'bridge_salt_check{result="honoured"') == 2, "two passes")
    eventually(lambda: statuses(router) == [200, 200], "both tenants to be served")


@pytest.mark.parametrize("is_backed, status", [(False, 200), (True, 403)])
def test_an_engine_that_says_that_it_has_no_cache_serves_every_tenant(nodes, is_backed, status):
    class Uncached(Engine):
        def metrics(self):
            setting = b'enable_prefix_caching="False",'
            return super().metrics().replace(b"block_size=", setting + b"block_size=")

    router, _ = serve(
        nodes, nodes.engine(Uncached, capacity=0, is_backed=is_backed), owned_by="acme"
    )
    assert statuses(router) == [200, status]


@pytest.mark.parametrize(
    "flag", ["--radix-cache-backend=flexkv", "--enable-hierarchical-cache", "--not-yet-invented"]
)
def test_any_flag_of_sglangs_may_add_a_store_unless_it_is_known_not_to(nodes, flag):
    info = {"version": "1.0.1", "hicache_storage_backend": None}
    info["launch_command"] = f"--model-path coder {flag}"
    router, bridge = serve(
        nodes, nodes.engine(owner="sglang", server_info=lambda: info), owned_by="acme"
    )
    assert statuses(router) == [200, 403]
    assert bridge.says(flag.split("=")[0])


@pytest.mark.parametrize("is_backed", [True, None], ids=["announced", "silent"])
@pytest.mark.parametrize("owner", ["vllm", "sglang"])
def test_an_engine_that_may_be_backed_serves_one_tenant_unless_trusted(nodes, owner, is_backed):
    router, bridge = serve(nodes, nodes.engine(owner=owner, is_backed=is_backed), owned_by="acme")
    assert statuses(router) == [200, 403]
    assert bridge.says("--trust-engine-cache")
    bridge.restart("--trust-engine-cache")
    eventually(lambda: statuses(router) == [200, 200], "both tenants to be served")


@pytest.mark.parametrize("sign", ["silence", "closed connections"])
def test_an_engine_that_is_replaced_behind_a_held_port_is_tried_again(nodes, sign):
    engine = nodes.engine(has_events=False)
    proxy = nodes.proxy(engine.address)
    router, bridge = serve(
        nodes, engine, f"--engine=http://{proxy.address}", "--let-engine-idle", owned_by="acme"
    )
    assert statuses(router) == [200, 200]
    if sign == "silence":
        fall_silent(engine, bridge)
        engine.honours_salts = False
        engine.thawed.set()
    else:
        engine.honours_salts = False
        close_silent_connections(proxy)
    eventually(lambda: verdict(bridge) == ["ignored"], "another trial")
    assert statuses(router) == [403, 403]


def close_silent_connections(proxy):
    """Only those that have carried nothing close, so no request or check fails."""
    for near in proxy.sockets[::2]:
        if near.fileno() >= 0 and not bytes_received(near):
            near.shutdown(socket.SHUT_RDWR)


def bytes_received(end):
    """`tcpi_bytes_received` of Linux's `tcp_info`."""
    return struct.unpack_from("Q", end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136), 128)[0]


def test_a_connectors_events_tell_the_open_tenant_nothing_of_anothers_prompt(nodes):
    engine, secret, marker = nodes.engine(), tokens(512), tokens(32)
    router, _ = nodes.router(), nodes.bridge(engine)
    nodes.ready()
    assert ask(router, secret, "acme").status == 200
    rank = engine.ranks[0]
    copy = rank.stored(secret, None) | {"medium": "CPU"}
    del copy["extra_keys"]
    rank.publish(copy, rank.stored(marker, open_salt(router, engine)))
    eventually(lambda: credit(router, marker), "the events to arrive")
    assert not credit(router, secret)


def test_a_field_that_would_change_the_answer_is_refused_by_name(nodes):
    engine = nodes.engine()
    router, _ = serve(nodes, engine)
    chat = {"model": MODEL, "messages": [{"role": "user", "content": "List the tables."}]}
    fields = {"lora_path": "sql", "lora": [{"id": 0}], "input_ids": [5], "prompt_embeds": "AA"}
    for name, value in fields.items():
        answer = ask(router, None, "acme", **chat, **{name: value})
        assert answer.status == 400 and f"`{name}`" in answer.body
    assert not engine.seen
    assert ask(router, None, "acme", **chat, lora_path=None, priority=-1).status == 200
    assert ask(router, None, "acme", **chat, lora=[], lora_path="", session_params={}).status == 200
    assert not {*fields, "priority", "session_params"} & {*engine.seen[0], *engine.seen[1]}


def test_no_id_of_a_picture_reaches_the_engine(nodes):
    engine = nodes.engine()
    router, _ = serve(nodes, engine)
    picture = {"url": "data:image/png;base64,AAAA", "content_hash": "theirs"}
    parts = [{"type": "text", "text": "What is this?", "$serde_json::private::RawValue": "1"}]
    parts += [{"type": "image_url", "image_url": picture, "uuid": "theirs"}]
    assert ask(router, None, "acme", messages=[{"role": "user", "content": parts}]).status == 200
    assert "AAAA" in json.dumps(engine.seen) and "theirs" not in json.dumps(engine.seen)


def test_a_prompt_that_an_engines_error_quotes_is_not_logged(nodes):
    def quote(handler, body):
        return handler.reply({"error": {"message": f"cannot parse {body['prompt']}"}}, 500)

    router, bridge = serve(nodes, nodes.engine(on_request=quote))
    assert "hunter2" in ask(router, "password: hunter2", "acme").body
    assert bridge.says("the engine answered 500")
    router.stop(), bridge.stop()
    assert "hunter2" not in bridge.log() + router.log()


@pytest.mark.parametrize("length", [1 << 50, 1 << 34])
def test_a_frame_of_any_length_on_the_events_port_costs_only_its_connection(nodes, length):
    port = nodes.address()
    router, bridge = serve(nodes, nodes.engine(), f"--engine-events=tcp://{port}", "--bind-events")
    with socket.create_connection(pair(port), timeout=10) as link:
        link.sendall(GREETING + b"\x02" + length.to_bytes(8))
        while link.recv(1024):
            pass
    assert statuses(router) == [200, 200] and bridge.is_running


def test_credit_goes_on_after_a_batch_that_is_too_large_to_read(nodes):
    engine = nodes.engine()
    router, bridge = serve(nodes, engine)
    engine.ranks[0].publish(removed([bytes(32)] * (1 << 20)))
    eventually(lambda: metric(bridge, "bridge_event_losses"), "the batch to be given up")
    prompt = tokens(320)
    eventually(lambda: ask(router, prompt, "acme") and credit(router, prompt, "acme"), "credit")


def test_events_arrive_live_from_an_engine_that_connects_to_its_bridge(nodes):
    engine, port = nodes.engine(), nodes.address()
    with engine.ranks[0].publishing:
        engine.ranks[0].publisher.connect(f"tcp://{port}")
    router, bridge = serve(nodes, engine, f"--engine-events=tcp://{port}", "--bind-events")
    eventually(lambda: statuses(router) and metric(bridge, "bridge_live_batches"), "a live batch")


def test_the_events_port_is_not_opened_beyond_loopback(nodes):
    nodes.router()
    # No machine has this address, so nothing is exposed even if the check is missing.
    bridge = nodes.bridge(nodes.engine(), "--engine-events=tcp://192.0.2.1:5557", "--bind-events")
    assert bridge.process.wait(30) != 0
    assert bridge.says("beyond loopback")


@pytest.mark.alone
def test_bodies_with_many_fields_do_not_hold_up_a_bridge(nodes):
    engine = nodes.engine(on_request=lambda handler, _: handler.reply({}, 400))
    router, bridge = serve(nodes, engine)
    fields = {f"k{number}": 0 for number in range(300_000)}

    def busy_seconds():
        """Of the thread that relays every answer."""
        with open(f"/proc/{bridge.pid}/task/{bridge.pid}/schedstat") as counts:
            return int(counts.read().split()[0]) / 1e9

    before = busy_seconds()
    assert [ask(router, [1], "acme", **fields).status for _ in range(4)] == [400] * 4
    assert len(engine.seen) == 4 and busy_seconds() - before < 1
