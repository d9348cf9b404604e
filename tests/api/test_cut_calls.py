"""A call that vLLM has cut is not reported as finished, and one that is whole is."""

import json
import threading
from functools import partial

import pytest
from fleet import ask
from test_translation import QUESTION, READ, calling, endings

END = 2
CALL = "<tool_call><function=delete><parameter=path>a</parameter></function></tool_call>"
CUT = "<tool_call><function=delete><parameter=path>a</parameter><parameter=unless>it is "
TOOLS = [{"type": "function", "function": {"name": "delete"}}]
# The one kind of format that reaches an engine beside tools.
GRAMMAR = {"type": "structural_tag", "format": {"type": "any_text"}}
FINISHED, RAN_OUT = ("tool_use", "completed"), ("max_tokens", "incomplete")


def response(text, stop=None, has_ids=False, has_reasoning=True):
    """vLLM's parser gives the same call for both texts, and then no other finish reason."""
    tokens = [*text.encode(), *[END] * (text == CALL)]
    message = calling('{"path": "a"}') | {"reasoning": "Hm." if has_reasoning else None}
    choice = {"index": 0, "message": message, "finish_reason": "tool_calls", "stop_reason": stop}
    choice["token_ids"] = tokens if has_ids and has_reasoning else None
    usage = {"prompt_tokens": 20, "completion_tokens": len(tokens)}
    return {"choices": [choice], "usage": usage, "prompt_token_ids": [7] * 20 if has_ids else None}


def vllm(nodes, text, stop=None, most_tokens=10_000, version="0.32.0"):
    """An engine whose model writes `text`, at a token for each byte."""

    def on_request(handler, body):
        asked = body.get("return_token_ids"), body.get("include_reasoning", True)
        whole = response(handler.engine.text, stop, *asked)
        if not body.get("stream"):
            return handler.reply(whole)
        (last,) = whole["choices"]
        ids = last["token_ids"]
        handler.open_stream()
        first = {"delta": last.pop("message"), "token_ids": ids and ids[:30]}
        handler.data({"choices": [first], "prompt_token_ids": whole["prompt_token_ids"]})
        handler.data({"choices": [last | {"delta": {}, "token_ids": ids and ids[30:]}]})
        return handler.close_stream(whole["usage"])

    def on_probe(handler, body):
        if handler.path == "/detokenize":
            return handler.reply(
                {"prompt": bytes(body["tokens"]).decode().replace(chr(END), "<|end|>")}
            )
        if "allowed_token_ids" in body:
            handler.engine.questions += 1
            reason = "stop" if body["allowed_token_ids"] == [END] else "length"
            return handler.reply({"choices": [{"text": "", "finish_reason": reason}]})
        most = min(most_tokens, body.get("max_tokens") or most_tokens)
        refusal = f"min_tokens must be less than or equal to max_tokens={most}, got more."
        return body.get("min_tokens", 0) > most and handler.reply({"message": refusal}, 400)

    def on_get(handler):
        return handler.path == "/version" and handler.reply({"version": version})

    engine = nodes.engine(on_request=on_request, on_probe=on_probe, on_get=on_get)
    engine.text, engine.questions = text, 0
    nodes.bridge(engine)
    return engine


def chat(router, **fields):
    return ask(router, messages=[QUESTION], tools=TOOLS, **fields)


def reason(answer):
    assert answer.status == 200, answer.body
    return json.loads(answer.body)["choices"][0]["finish_reason"]


def test_a_call_that_reaches_the_engines_own_limit_is_not_finished(nodes):
    router, engine = nodes.router(), vllm(nodes, CUT, most_tokens=len(CUT))
    nodes.ready()
    # The bridge knows the model's end token only after the first whole call.
    for text, ending, finish in [(CUT, RAN_OUT, "length"), (CALL, FINISHED, "tool_calls")] * 2:
        engine.text = text
        assert (endings(router), reason(chat(router))) == (ending, finish)


def test_a_call_that_the_engine_aborts_is_not_finished(nodes):
    router, engine = nodes.router(), vllm(nodes, CUT)
    nodes.ready()
    message = ask(router, path="/v1/messages", messages=[QUESTION], tools=[READ], max_tokens=99)
    assert engine.seen and (message.status, chat(router).status) == (503, 503), message.body


def test_an_aborted_call_is_made_again_by_another_engine(nodes):
    router, engines = nodes.router(), [vllm(nodes, CALL) for _ in range(2)]
    nodes.ready()
    answer = engines[0].on_request

    def abort_the_first(handler, body):
        handler.engine.text = CUT if sum(len(it.seen) for it in engines) == 1 else CALL
        return answer(handler, body)

    for engine in engines:
        engine.on_request = abort_the_first
    assert json.loads(chat(router).body) == response(CALL)
    assert [len(it.seen) for it in engines] == [1, 1]


def test_a_chat_gets_only_what_its_client_asked_for(nodes):
    router, engine = nodes.router(), vllm(nodes, CALL)
    nodes.ready()
    for has_ids in (False, True):
        for has_reasoning in (False, True):
            answer = chat(router, return_token_ids=has_ids, include_reasoning=has_reasoning)
            assert answer.body == json.dumps(response(CALL, None, has_ids, has_reasoning))
    assert engine.questions == 1


@pytest.mark.parametrize("grammar", [None, GRAMMAR])
def test_a_cut_call_is_noticed_in_a_chat_that_hides_its_reasoning(nodes, grammar):
    router, _ = nodes.router(), vllm(nodes, CUT, most_tokens=len(CUT))
    nodes.ready()
    send = partial(chat, router, response_format=grammar)
    assert reason(send()) == "length"
    assert reason(send(include_reasoning=False)) == "length"


@pytest.mark.parametrize("version", ["0.33.0", "0.100.1rc1", "1.0.0+cpu"])
def test_a_whole_call_is_finished_although_its_ids_are_withheld(nodes, version):
    """From 0.33 on, vLLM's finish reason is true."""
    router, engine = nodes.router(), vllm(nodes, CALL, version=version)
    nodes.ready()
    send = partial(chat, router, response_format=GRAMMAR, include_reasoning=False)
    assert send().body == json.dumps(response(CALL, has_ids=True, has_reasoning=False)).replace(
        str([7] * 20), "null"
    )
    assert reason(send(max_tokens=len(CALL) + 1)) == "tool_calls"
    assert reason(chat(router)) == "tool_calls" and engine.questions == 0


@pytest.mark.parametrize("version", ["0.32.0", "0.4.3", "dev"])
def test_a_call_that_may_have_been_aborted_unseen_is_not_passed_on(nodes, version):
    router, engine = nodes.router(), vllm(nodes, CUT, version=version)
    nodes.ready()
    send = partial(chat, router, response_format=GRAMMAR, include_reasoning=False)
    answer = send()
    assert answer.status == 400 and "Ask for a stream" in answer.body
    assert send(stream=True).is_whole
    engine.on_request = lambda *_: None
    assert reason(send()) == "length", "an answer without calls is as good as ever"


@pytest.mark.parametrize(("stop", "finish"), [(None, "length"), (END, "tool_calls")])
def test_a_beam_that_has_not_met_the_end_token_has_run_out(nodes, stop, finish):
    router, _ = nodes.router(), vllm(nodes, CUT, stop)
    nodes.ready()
    assert reason(chat(router, use_beam_search=True)) == finish


def test_sglang_is_seen_to_have_cut_a_call_although_it_names_no_stop(nodes):
    def on_request(handler, body):
        choice = {"message": calling('{"path": "a"}'), "finish_reason": "tool_calls"}
        if body.get("return_token_ids"):
            choice["response_token_ids"] = list(handler.engine.text.encode())
        return handler.reply({"choices": [choice | {"matched_stop": None}]})

    def on_probe(handler, body):
        if handler.path == "/detokenize":
            return handler.reply({"text": bytes(body["tokens"]).decode()})

    router = nodes.router()
    engine = nodes.engine(owner="sglang", on_request=on_request, on_probe=on_probe)
    nodes.bridge(engine)
    nodes.ready()
    for engine.text, ending in [(CUT + "END", RAN_OUT), (CALL + "END", FINISHED), (CALL, FINISHED)]:
        assert endings(router, ["END"]) == ending, engine.text
    engine.text = CUT + ";"
    assert endings(router, stop_token_ids=[ord(";")]) == RAN_OUT
    tools = [{"type": "function", "name": "delete"}]
    answer = ask(router, path="/v1/responses", input="Go.", tools=tools, stop=";")
    assert json.loads(answer.body)["status"] == "incomplete"


@pytest.mark.parametrize("stream", [False, True])
def test_sglangs_ids_show_whether_a_stop_that_it_names_was_within_a_call(nodes, stream):
    def on_request(handler, body):
        ids, call = list(handler.engine.text.encode()), calling('{"path": "a"}')
        last = {"finish_reason": "tool_calls", "matched_stop": handler.engine.stop_met}
        if not body.get("stream"):
            last["response_token_ids"] = ids if body.get("return_token_ids") else None
            return handler.reply({"choices": [{"message": call, **last}]})
        if body.get("return_token_ids"):
            return handler.reply({}, 400)
        handler.open_stream()
        handler.data({"choices": [{"delta": call}]})
        handler.data({"choices": [{"delta": {}, **last}]})
        if body.get("return_output_ids_in_sglext"):
            handler.data({"choices": [], "sglext": {"output_ids": [ids]}})
        return handler.close_stream({"prompt_tokens": 20, "completion_tokens": len(ids)})

    def on_probe(handler, body):
        if handler.path == "/detokenize":
            return handler.reply({"text": bytes(body["tokens"]).decode()})

    router = nodes.router()
    engine = nodes.engine(owner="sglang", on_request=on_request, on_probe=on_probe)
    nodes.bridge(engine)
    nodes.ready()
    stops = {"stop": ["END"], "stop_token_ids": [ord(";")], "stream": stream}
    for engine.text, engine.stop_met, ending in [
        (CALL + "END", "END", FINISHED),
        (CUT + "END", "END", RAN_OUT),
        (CALL + ";", ord(";"), FINISHED),
        (CUT + ";", ord(";"), RAN_OUT),
        (CALL, END, FINISHED),
    ]:
        assert endings(router, **stops) == ending, engine.text


@pytest.mark.parametrize("stream", [False, True])
def test_a_stop_string_cuts_only_an_open_call_in_pythons_syntax(nodes, stream):
    router, engine = nodes.router(), vllm(nodes, "[delete(path='a', unless='END", "END")
    nodes.ready()
    assert endings(router, ["END"], stream=stream) == RAN_OUT
    engine.text = "[delete(path='a')]\nEND"
    assert endings(router, ["END"], stream=stream) == FINISHED


@pytest.mark.parametrize("stream", [False, True])
def test_a_stop_string_cuts_only_a_call_that_it_is_within(nodes, stream):
    router, engine = nodes.router(), vllm(nodes, CUT + "END", "END")
    nodes.ready()
    assert endings(router, ["END"], stream=stream) == RAN_OUT
    engine.text = CALL + "\nEND"
    assert endings(router, ["END"], stream=stream) == FINISHED


@pytest.mark.parametrize("stream", [False, True])
def test_so_does_a_stop_token_of_the_clients(nodes, stream):
    router, engine = nodes.router(), vllm(nodes, CUT + ";", ord(";"))
    nodes.ready()
    assert endings(router, stop_token_ids=[ord(";")], stream=stream) == RAN_OUT
    for engine.text in (CALL + ";", f"I write a <tool_call> now. {CALL};"):
        assert endings(router, stop_token_ids=[ord(";")], stream=stream) == FINISHED


def test_a_call_that_was_stopped_for_repeating_itself_ends_as_in_a_stream(nodes):
    router, _ = nodes.router(), vllm(nodes, CUT, "repetition_detected")
    nodes.ready()
    assert reason(chat(router)) == "repetition"


@pytest.mark.parametrize("limit", [len(CUT), float(len(CUT)), str(len(CUT))])
def test_a_call_runs_out_at_its_limit_however_that_is_spelt(nodes, limit):
    router, _ = nodes.router(), vllm(nodes, CUT)
    nodes.ready()
    assert reason(chat(router, max_tokens=limit)) == "length"


def test_an_answer_does_not_wait_for_a_full_engine_to_show_its_end_token(nodes):
    router, engine, has_room = nodes.router(), vllm(nodes, CUT, None, len(CUT)), threading.Event()
    reply = engine.on_probe

    def on_probe(handler, body):
        if "allowed_token_ids" in body:
            has_room.wait(60)
        return reply(handler, body)

    engine.on_probe = on_probe
    nodes.ready()
    for text, finish in [(CUT, "length"), (CALL, "tool_calls")]:
        engine.text = text
        assert reason(chat(router, timeout=20)) == finish
    has_room.set()


def test_a_full_engines_token_is_not_taken_for_the_end_by_its_spelling_alone(nodes):
    router, engine = nodes.router(), vllm(nodes, CUT)
    reply, engine.is_full = engine.on_probe, True

    def on_probe(handler, body):
        if handler.path == "/detokenize":
            return handler.reply({"prompt": "<|string|>"})
        is_refused = engine.is_full and "allowed_token_ids" in body
        return handler.reply({}, 503) if is_refused else reply(handler, body)

    engine.on_probe = on_probe
    nodes.ready()
    assert reason(chat(router, max_tokens=len(CUT))) == "length"
    # Before the limit it can only guess, and a guess must not outlast the crowd.
    chat(router)
    engine.is_full = False
    assert chat(router).status == 503


@pytest.mark.parametrize("obeys", [True, False])
def test_a_whole_call_is_finished_whatever_the_trial_of_its_end_token_runs_into(nodes, obeys):
    """vLLM 0.11 looks at the limit before the end token. Another engine may write any token."""
    router, engine = nodes.router(), vllm(nodes, CALL)
    reply = engine.on_probe

    def on_probe(handler, body):
        if "allowed_token_ids" not in body:
            return reply(handler, body)
        ending = "stop" if obeys and body["max_tokens"] > 1 else "length"
        ids = [END if obeys else 7] if body.get("return_token_ids") else None
        return handler.reply({"choices": [{"finish_reason": ending, "token_ids": ids}]})

    engine.on_probe = on_probe
    nodes.ready()
    assert reason(chat(router)) == "tool_calls"
