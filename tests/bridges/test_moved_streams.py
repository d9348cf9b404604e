"""A stream whose engine or bridge dies, freezes or drains goes on at another engine."""

import contextlib
import itertools
import json
import re
import signal
import threading
import time
from types import SimpleNamespace

import pytest
from cluster import eventually
from fleet import ask, in_background, metric
from spelling import SpellingEngine, decode, encode

THOUGHT = "<think>think: is 1 < 2?\n\nyes é\n</think>"
TEXT = 'see <b> {"a": 1} 東😀 en or end now, more'
CALLS = '<call>find{"city": "Zürich 0"}</call><call>note{"n": 0}</call><call>note{"n": 0}</call>'
LONG = " ".join(map(str, range(1000, 1040)))
CHAT = {"model": "coder", "messages": [{"role": "user", "content": "hi"}], "stream": True}
USAGE = {"stream_options": {"include_usage": True}}


def fleet(nodes, *scripts, count=2, **settings):
    """`cuts` has the tokens after which the next streams break, and `cut` the engines that did."""

    def on_token(handler, _, tokens):
        if rig.cuts and tokens >= rig.cuts[0]:
            rig.cut.append(handler.engine)
            return rig.cuts.pop(0)

    rig = SimpleNamespace(router=nodes.router(), cuts=[], cut=[])
    settings = {"scripts": scripts, "on_token": on_token} | settings
    flags = settings.pop("flags", [[]] * count)
    rig.engines = [nodes.engine(SpellingEngine, **settings) for _ in flags]
    rig.bridges = [nodes.bridge(it, *own) for it, own in zip(rig.engines, flags, strict=True)]
    nodes.ready()
    return rig


def told(answer):
    """All that a client makes of a chat's or a completion's stream."""
    assert answer.is_whole, answer.body[-400:]
    events = [data for _, _, data in answer.events[:-1]]
    choices = [choice for event in events for choice in event["choices"]]
    deltas = [choice.get("delta", {}) for choice in choices]
    calls = [call for delta in deltas for call in delta.get("tool_calls", [])]
    return {
        "names": len({event["id"] for event in events}),
        "roles": sum("role" in delta for delta in deltas),
        "text": answer.text,
        "reasoning": "".join(delta.get("reasoning", "") for delta in deltas),
        "calls": [
            (index, "".join("#" * ("id" in it) + "".join(it["function"].values()) for it in parts))
            for index, parts in itertools.groupby(calls, lambda call: call["index"])
        ],
        "endings": [choice["finish_reason"] for choice in choices if choice["finish_reason"]],
        "tokens": [token for choice in choices for token in choice.get("token_ids") or []],
        "usage": [event["usage"] for event in events if "usage" in event],
    }


def direct(rig, **body):
    engine = SimpleNamespace(url=f"http://{rig.engines[0].address}")
    return ask(engine, headers={"x-request-id": "direct"}, **body)


def told_soundly(rig, **body):
    """What an engine tells if its parser gets text with its tokens, even beside stop strings."""
    stops = body.get("stop", []) if "messages" in body else []
    said = told(direct(rig, **body, include_stop_str_in_output=bool(stops)))
    for stop in stops:
        said["text"] = said["text"].removesuffix(stop)
    return said


def is_cut(answer):
    return answer.status == 200 and not answer.is_whole and "error" in answer.events[-1][2]


COMPLETION = {"model": "coder", "prompt": "system: a secret\nassistant: ", "stream": True}
RAW = COMPLETION | {"max_tokens": 99}
CASES = {
    "text": (THOUGHT + TEXT, CHAT, {}),
    "calls": (THOUGHT + "so" + CALLS, CHAT, {}),
    "stop strings": (THOUGHT + TEXT, CHAT | {"stop": ["end now"]}, {}),
    "calls beside a stop string": (THOUGHT + CALLS, CHAT | {"stop": ["zzzz"]}, {}),
    "limit": (TEXT, CHAT | {"max_completion_tokens": 12}, {}),
    "client's ids": (THOUGHT + TEXT, CHAT | {"return_token_ids": True}, {}),
    "completion": (TEXT, RAW | {"stop": ["end now"]}, {}),
    "special token": ("one<pad> two<pad><pad> 3", RAW | {"return_token_ids": True}, {}),
    "special token after repeats": ("=" * 48 + "<pad>1 2 3", RAW | {"stop": ["zzzzzzzz"]}, {}),
    "special token first": ("<pad><a 1", RAW, {}),
    "lines between calls": (CALLS.replace("</call>", "</call>\n"), CHAT, {}),
    "a line after the calls": (CALLS + "\n", CHAT, {}),
    "dropped lines": (CALLS.replace("</call>", "</call>\n") + "so ", CHAT, {"drops_spaces": True}),
    "reasoning counted by tags": (THOUGHT + "so", CHAT, {"counts_by": "tags"}),
    "opened reasoning": (THOUGHT[7:] + "so it is", CHAT, {}),
    "opened reasoning, by tags": (THOUGHT[7:] + "so it is", CHAT, {"counts_by": "tags"}),
    "opened reasoning and a stop": (THOUGHT[7:] + "so it is", CHAT | {"stop": ["zzz"]}, {}),
    "a line before the reasoning": ("\n<think>so é</think>it is", CHAT, {}),
    "that line and a stop": ("\n<think>so é or 1</think>it is", CHAT | {"stop": ["zzzzz"]}, {}),
    "reasoning cut short": (THOUGHT, CHAT | {"max_tokens": 22}, {"counts_by": "tags"}),
    "ids ignored": (THOUGHT + CALLS, CHAT, {"takes_ids": False}),
    "sglang completion": (TEXT, RAW, {"owner": "sglang"}),
    "sglang chat": (THOUGHT + CALLS, CHAT | {"temperature": 0}, {"owner": "sglang"}),
    "llama.cpp": (TEXT, CHAT | {"temperature": 0}, {"owner": "llamacpp"}),
}


@pytest.mark.parametrize(("script", "body", "settings"), CASES.values(), ids=CASES)
def test_a_stream_that_is_cut_at_any_token_equals_an_unbroken_one(nodes, script, body, settings):
    rig, body = fleet(nodes, script, **settings), body | USAGE
    unbroken, own = ask(rig.router, **body), told_soundly(rig, **body)
    assert told(unbroken) == own
    # Only a chat's stop strings change which event has which text.
    if not {"stop", "messages"} <= body.keys():
        ours, theirs = (
            re.sub(r"[0-9a-f]{32}", "", it.body) for it in (unbroken, direct(rig, **body))
        )
        assert ours == theirs
    for tokens in range(1, own["usage"][0]["completion_tokens"] + 1):
        rig.cuts.append(tokens)
        assert told(ask(rig.router, **body)) == own and not rig.cuts, tokens


def test_a_sampled_call_is_finished_as_it_began(nodes):
    scripts = [THOUGHT + CALLS.replace("0", str(it)) for it in range(100, 1000)]
    rig = fleet(nodes, *scripts)
    for tokens in range(1, len(encode(scripts[0]))):
        rig.cuts.append(tokens)
        calls = told(ask(rig.router, **CHAT))["calls"]
        assert THOUGHT + "".join(f"<call>{text[1:]}</call>" for _, text in calls) in scripts


def test_an_event_that_has_text_and_opens_a_call_does_not_make_text_of_the_call(nodes):
    scripts = [f'<think>{it}\n</think>\n\n<call>\n\nfind{{"n": 1}}</call>' for it in range(10, 99)]
    rig = fleet(nodes, *scripts)
    for stride, tokens in itertools.product(range(1, 12), range(5, 12)):
        for engine in rig.engines:
            engine.stride = stride
        rig.cuts.append(tokens)
        answer = told(ask(rig.router, **CHAT))
        assert (answer["text"], answer["calls"]) == ("\n\n", [(0, '#\n\nfind{"n": 1}')])


def test_an_event_may_have_a_calls_end_and_the_text_after_it(nodes):
    rig = fleet(nodes, script := "so" + CALLS.replace("</call>", "</call>\n"))
    whole = told(direct(rig, **CHAT | USAGE))

    def on_token(handler, body, tokens):
        is_broken = cut(handler, body, tokens)
        for engine in rig.engines if is_broken else []:
            engine.stride = 1
        return is_broken

    cut = rig.engines[0].on_token
    for stride, tokens in itertools.product([3, 4], range(1, len(encode(script)) - 4, 3)):
        for engine in rig.engines:
            engine.stride, engine.on_token = stride, on_token
        rig.cuts.append(tokens)
        assert told(ask(rig.router, **CHAT | USAGE)) == whole and not rig.cuts, (stride, tokens)


def test_white_space_after_the_last_call_is_kept_without_repeating_the_others(nodes):
    rig = fleet(nodes, CALLS + "\n")
    rig.cuts.append(len(encode(CALLS)) - 2)
    assert told(ask(rig.router, **CHAT))["text"] == "\n"
    (second,) = next(it.seen for it in rig.engines if it not in rig.cut)
    assert decode(second["kv_transfer_params"]["prompt_token_ids"]).count("</call>") == 2


@pytest.mark.parametrize("has_grammar", [False, True])
def test_a_call_is_never_forced_past_the_engines_own_grammar(nodes, has_grammar):
    rig = fleet(nodes, CALLS, has_grammar=has_grammar)
    body = CHAT | USAGE | {"tools": [{"type": "function", "function": {"name": "find"}}]}
    rig.cuts.append(10)
    assert told(ask(rig.router, **body)) == told(direct(rig, **body))
    is_forced = any("structured_outputs" in seen for it in rig.engines for seen in it.seen)
    assert is_forced != has_grammar


def test_text_goes_on_from_its_last_token_with_its_salt_and_adapter(nodes):
    rig = fleet(nodes, LONG, adapters=["tuned"])
    rig.cuts.append(150)
    assert told(ask(rig.router, **CHAT | {"model": "tuned", "cache_salt": "s"}))["text"] == LONG
    (first,), (second,) = (it.seen for it in sorted(rig.engines, key=lambda it: it not in rig.cut))
    assert second["kv_transfer_params"]["prompt_token_ids"][-150:] == encode(LONG)[:150]
    assert second["model"] == "tuned" and second["cache_salt"] and "kv_transfer_params" not in first
    eventually(lambda: nodes.logged(rig.router), "the request's line")
    assert nodes.logged(rig.router)[0]["output_tokens"] == len(encode(LONG)) + 1


@pytest.mark.parametrize("path", ["/v1/messages", "/v1/responses"])
def test_a_converted_stream_goes_on_too(nodes, path):
    rig = fleet(nodes, script := THOUGHT + "so" + CALLS)
    body = CHAT | {"max_tokens": 500}
    body = body if "messages" in path else {"model": "coder", "input": "hi", "stream": True}

    def outline():
        events = (data for _, _, data in ask(rig.router, path=path, **body).events)
        for kind, run in itertools.groupby(events, lambda it: it["type"]):
            if kind.endswith((".delta", "block_delta")):
                deltas = (it["delta"] for it in run if "signature" not in it["delta"])
                yield "".join(it if isinstance(it, str) else [*it.values()][-1] for it in deltas)
            elif kind not in ("ping", "keepalive", "response.in_progress", "message_start"):
                drawn = r'"(\w*id|\w+_at|sequence_number|cache\w+|input_tokens)": [^,}]+'
                yield re.sub(drawn, "", json.dumps(list(run)))

    unbroken = "".join(outline())
    assert "Zürich" in unbroken
    for tokens in range(1, len(encode(script)), 3):
        rig.cuts.append(tokens)
        assert "".join(outline()) == unbroken and not rig.cuts, tokens


GRAMMARS = [
    {"response_format": {"type": "json_object"}},
    {"structured_outputs": {"regex": ".*"}},
    {"bad_words": ["a b"]},
    {"tool_choice": "required", "tools": [{"type": "function", "function": {"name": "find"}}]},
]


@pytest.mark.parametrize("owner", ["vllm", "sglang", "llamacpp"])
def test_a_greedy_or_seeded_stream_with_a_state_is_written_again_by_the_same_request(nodes, owner):
    rig = fleet(nodes, "so" + CALLS, owner=owner)
    for fields in [*GRAMMARS, {"frequency_penalty": 0.1}]:
        for sampling in {"seed": 0}, {"temperature": 0}:
            body = CHAT | USAGE | fields | sampling
            whole = told(direct(rig, **body))
            rig.cuts.append(9)
            assert told(ask(rig.router, **body)) == whole and not rig.cuts, body
    seen = json.dumps([it.seen for it in rig.engines])
    assert "structural_tag" not in seen and "prompt_token_ids" not in seen


def test_a_seeded_stream_that_comes_out_otherwise_ends_in_an_error(nodes):
    def on_token(_, __, tokens):
        if tokens == 9 and not rig.cut:
            for engine in rig.engines:
                engine.scripts = [LONG]
                rig.cut.append(engine)
            return True

    rig = fleet(nodes, TEXT, on_token=on_token)
    answer = ask(rig.router, **CHAT, seed=1)
    assert is_cut(answer) and answer.text and TEXT.startswith(answer.text)
    assert not any("structured_outputs" in body for it in rig.engines for body in it.seen)


def test_a_sampled_stream_with_a_penalty_is_forced_from_its_start(nodes):
    rig = fleet(nodes, *(scripts := [f"{it} {LONG} {it}" for it in range(100, 1000)]))
    rig.cuts.append(20)
    assert told(ask(rig.router, **CHAT, frequency_penalty=0.5))["text"] in scripts
    assert not any("kv_transfer_params" in body for it in rig.engines for body in it.seen)


def test_what_cannot_be_continued_rightly_ends_in_an_error(nodes):
    rig = fleet(nodes, TEXT)
    for fields in [*GRAMMARS, {"seed": -1}, {"n": 2, "seed": 0}, {"echo": True, "seed": 0}]:
        rig.cuts.append(9)
        answer = ask(rig.router, **CHAT | fields)
        assert is_cut(answer) and answer.text and TEXT.startswith(answer.text), fields
    assert sum(len(engine.seen) for engine in rig.engines) == len(rig.cut)


def test_an_engine_that_writes_another_answer_adds_nothing_to_the_first(nodes):
    rig = fleet(nodes, owner="sglang")
    for number, engine in enumerate(rig.engines):
        engine.scripts = [f"{number} {LONG}"]
    rig.cuts.append(50)
    answer = ask(rig.router, **CHAT, temperature=0)
    assert is_cut(answer) and len(answer.text) == 50 or answer.text in rig.cut[0].scripts
    assert sum(metric(it, "bridge_moved_streams") for it in rig.bridges) > 0


def test_an_engine_with_a_penalty_of_its_own_writes_the_whole_answer_again(nodes):
    rig = fleet(nodes, TEXT, presence_penalty=1.5)
    rig.cuts.append(20)
    assert told(ask(rig.router, **CHAT))["text"] == TEXT
    assert not any("kv_transfer_params" in body for it in rig.engines for body in it.seen)


def test_a_request_that_breaks_engines_reaches_two(nodes):
    rig = fleet(nodes, LONG, count=4)
    rig.cuts += [10, 20, 30, 40]
    answer = ask(rig.router, **CHAT)
    assert is_cut(answer) and answer.text == LONG[:20]
    assert sum(bool(engine.seen) for engine in rig.engines) == 2


def test_a_request_that_kills_engines_with_their_bridges_reaches_two(nodes):
    def on_token(handler, _, tokens):
        if tokens >= 20 * (1 + len(rig.cut)):
            rig.cut.append(handler.engine)
            rig.bridges[rig.engines.index(handler.engine)].kill()
            return True

    rig = fleet(nodes, LONG, count=6, token_time=0.005, on_token=on_token)
    assert is_cut(ask(rig.router, **CHAT)) and len(rig.cut) == 2


@pytest.mark.parametrize(("tokens", "stream"), [(20, True), (0, True), (0, False)])
def test_a_request_that_kills_hosts_as_it_arrives_reaches_two(nodes, tokens, stream):
    """The first host gives so many `tokens`."""

    def kill(handler):
        rig.cut.append(handler.engine)
        rig.bridges[rig.engines.index(handler.engine)].kill()
        return True

    def on_token(handler, _, count):
        if count == tokens:
            arm()
            return kill(handler)

    def arm():
        for engine in rig.engines:
            engine.on_request = lambda handler, _: kill(handler)

    rig = fleet(nodes, LONG, count=5, token_time=0.005, on_token=on_token)
    if not tokens:
        arm()
    answer = ask(rig.router, **CHAT | {"stream": stream})
    assert len(rig.cut) == 2 and (is_cut(answer) or answer.status == 502)


def test_a_stream_is_not_blamed_for_a_bridge_that_died_without_passing_it_on(nodes):
    def on_token(handler, _, tokens):
        if tokens == 20 and not rig.cut:
            rig.cut.append(handler.engine)
            may_die.wait()

    nodes.callback((may_die := threading.Event()).set)
    rig, answers = fleet(nodes, LONG, token_time=0.005, on_token=on_token), []
    asking = in_background(lambda: answers.append(ask(rig.router, **CHAT)))
    eventually(lambda: rig.cut, "the stream's start")
    first = rig.bridges.pop(rig.engines.index(rig.cut[0]))
    rig.bridges[0].process.send_signal(signal.SIGSTOP)
    first.kill()
    eventually(lambda: metric(rig.router, "setbacks_total"), "a move")
    rig.bridges[0].kill()
    may_die.set()
    nodes.bridge(rig.cut[0])
    asking.join()
    assert told(answers[0])["text"] == LONG


def test_a_request_that_silences_bridges_does_not_go_through_the_fleet(nodes):
    def on_token(handler, _, tokens):
        if tokens >= 20 * (1 + len(rig.cut)) and handler.engine not in rig.cut:
            rig.cut.append(handler.engine)
            with rig.bridges[rig.engines.index(handler.engine)].paused():
                is_over.wait(3 if len(rig.cut) >= 4 else None)

    nodes.callback((is_over := threading.Event()).set)
    rig = fleet(nodes, LONG, count=5, token_time=0.005, on_token=on_token)
    assert told(ask(rig.router, **CHAT))["text"] == LONG and len(rig.cut) <= 4
    is_over.set()


def test_status_names_the_flag_that_moves_need(nodes):
    rig = fleet(nodes, TEXT, count=1, takes_ids=False)
    ask(rig.router, **CHAT)
    eventually(lambda: "--enable-prompt-token-ids" in rig.router.call("/status").text, "advice")


@contextlib.contextmanager
def cleared(event):
    event.clear()
    yield
    event.set()


FAULTS = {
    "engine dies": lambda engine, bridge, stack: engine.stop(),
    "engine freezes": lambda engine, bridge, stack: stack.enter_context(cleared(engine.thawed)),
    "scheduler hangs": lambda engine, _, stack: stack.enter_context(cleared(engine.ranks[0].awake)),
    "bridge dies": lambda engine, bridge, stack: bridge.kill(),
    "bridge freezes": lambda engine, bridge, stack: stack.enter_context(bridge.paused()),
    "bridge drains": lambda engine, bridge, stack: bridge.process.send_signal(signal.SIGTERM),
}


def ask_through(rig, fault, **fields):
    """The fault hits the stream's engine or bridge at its tenth event, and lasts to its end."""

    def on_event(answer):
        if len(answer.events) == 10:
            rig.victim = int(answer.worker.split("-")[1])
            fault(rig.engines[rig.victim], rig.bridges[rig.victim], stack)

    with contextlib.ExitStack() as stack:
        return ask(rig.router, on_event=on_event, **CHAT | fields)


def longest_gap(answer):
    return max(after[0] - before[0] for before, after in itertools.pairwise(answer.events))


@pytest.mark.parametrize("fault", FAULTS)
def test_a_stream_outlives_its_engine_and_its_bridge(nodes, fault):
    rig = fleet(nodes, LONG, token_time=0.015)
    answer = ask_through(rig, FAULTS[fault])
    assert told(answer)["text"] == LONG and rig.engines[1 - rig.victim].seen
    gap = longest_gap(answer)
    print(f"{fault}: a gap of {gap:.2f} s")
    assert gap < 5


def test_a_stream_never_moves_to_other_weights(nodes):
    flags = [["--weights-version=old"], ["--weights-version=new"]]
    rig = fleet(nodes, LONG, token_time=0.01, flags=flags)
    assert is_cut(ask_through(rig, FAULTS["engine dies"]))
    assert not rig.engines[1 - rig.victim].seen


def test_a_stream_that_no_other_engine_can_continue_stays_through_a_drain(nodes):
    def drain(engine, bridge, stack):
        rig.engines[1 - rig.victim].scripts = ["another answer"]
        FAULTS["bridge drains"](engine, bridge, stack)

    rig = fleet(nodes, LONG, token_time=0.015, owner="sglang")
    assert told(ask_through(rig, drain, temperature=0))["text"] == LONG
    assert rig.engines[1 - rig.victim].seen


def test_a_drain_does_not_hold_a_stream_up_behind_a_full_engine(nodes):
    def on_token(handler, body, tokens):
        is_over.wait(0.1 if "user" in body else 0.01)

    nodes.callback((is_over := threading.Event()).set)
    rig, begun = fleet(nodes, LONG, on_token=on_token, flags=[["--engine-seats=1"]] * 2), []
    in_background(lambda: ask(rig.router, on_event=begun.append, user="long", **CHAT))
    eventually(lambda: begun, "the other stream to begin")
    answer = ask_through(rig, FAULTS["bridge drains"])
    assert told(answer)["text"] == LONG and longest_gap(answer) < 5
    is_over.set()


@pytest.mark.parametrize(("count", "seed"), [(1, None), (2, -1)])
def test_a_stream_with_nowhere_to_go_waits_for_its_paused_engine(nodes, count, seed):
    def pause(engine, *_):
        with cleared(engine.thawed):
            time.sleep(4)

    rig = fleet(nodes, LONG, count=count, token_time=0.01)
    assert told(ask_through(rig, pause, seed=seed))["text"] == LONG


def test_streams_whose_events_are_read_and_sent_in_batches_move_too(nodes):
    def on_token(handler, body, tokens):
        return rig.cuts and tokens >= rig.cuts[0] and rig.cuts.pop(0)

    rig = fleet(nodes, LONG, token_time=0.008, on_token=on_token)
    for cuts in ([], [150], [len(encode(LONG)) + 1], []):
        rig.cuts += cuts
        answer = ask(rig.router, **CHAT)
        assert told(answer)["text"] == LONG and not rig.cuts
