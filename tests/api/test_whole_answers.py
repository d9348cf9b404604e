"""An answer that looks whole is whole, and comes from the whole request and the right model."""

import json
import shutil
import socket
import threading

import pytest
from engine import Engine
from fleet import ask, pair

CHAT = {"model": "coder", "messages": [{"role": "user", "content": "hi"}]}


class Systemless(Engine):
    """Its template prints no system message. A byte is a token."""

    def on_get(self, handler):
        return handler.path == "/detokenize" and handler.reply({}, 405)

    def on_probe(self, handler, body):
        if handler.path == "/tokenize":
            shown = [it for it in body["messages"] if it["role"] != "system"]
            return handler.reply({"tokens": list(json.dumps(shown).encode())})
        if handler.path == "/detokenize":
            return handler.reply({"prompt": bytes(body["tokens"]).decode()})


def test_a_template_that_differs_from_the_routers_drops_nothing_unseen(nodes, pytestconfig):
    router = nodes.router("--tokenizer", pytestconfig.rootpath / "crates/prompt/vocabulary")
    nodes.bridge(nodes.engine(Systemless))
    nodes.ready()
    chat = CHAT | {"path": "/v1/messages", "max_tokens": 2}
    assert ask(router, **chat).status == 200
    answer = ask(router, system="Never delete a file.", **chat)
    assert answer.status == 400 and "Never delete a file." in answer.body


def test_tools_that_the_router_has_written_into_a_message_are_not_missed(
    nodes, pytestconfig, tmp_path
):
    shutil.copy(pytestconfig.rootpath / "crates/prompt/vocabulary/tokenizer.json", tmp_path)
    template = "{% for it in messages if it.role != 'system' %}{{ it.content }}{% endfor %}"
    (tmp_path / "chat_template.jinja").write_text(template)
    router, engine = nodes.router("--tokenizer", tmp_path), nodes.engine(Systemless)
    nodes.bridge(engine)
    nodes.ready()
    tools = [{"name": "read_file", "input_schema": {"type": "object"}}]
    assert ask(router, path="/v1/messages", max_tokens=2, tools=tools, **CHAT).status == 200
    assert "read_file" in json.dumps(engine.seen[-1]["messages"])


def test_a_template_that_cuts_an_answer_at_a_tag_that_it_mentions_is_found_out(nodes, pytestconfig):
    class Cutting(Systemless):
        def on_probe(self, handler, body):
            for message in body.get("messages", []):
                message["content"] = json.dumps(message["content"]).split("</think>")[-1]
            return super().on_probe(handler, body)

    router = nodes.router("--tokenizer", pytestconfig.rootpath / "crates/prompt/vocabulary")
    nodes.bridge(nodes.engine(Cutting))
    nodes.ready()
    for said, status in ("Strip </think> first.", 400), ("<think>Hm.</think>Yes.", 200):
        turns = [*CHAT["messages"], {"role": "assistant", "content": said}, *CHAT["messages"]]
        assert ask(router, path="/v1/messages", max_tokens=2, messages=turns).status == status


class Counting(Engine):
    """It renders no chats, and its template prints no message of the role that it `drops`."""

    drops = None

    def tokens(self, body):
        shown = [it for it in body.get("messages", []) if it["role"] != self.drops]
        return list(json.dumps(shown).encode()) if shown else super().tokens(body)


class Gated(Counting):
    """Like HAProxy, its gateway answers 503 for a path that it does not pass on."""

    def on_get(self, handler):
        return handler.path == "/detokenize" and handler.reply({}, 503)


class Harmonious(Counting):
    """As for gpt-oss, `/tokenize` uses a template that prints all, and answers do not."""

    on_get, has_render = Systemless.on_get, True

    def on_probe(self, handler, body):
        if handler.path == "/tokenize":
            return handler.reply({"tokens": list(f"<|channel|><|message|>{body}".encode())})
        if handler.path.endswith("/render"):
            return handler.reply({"token_ids": self.tokens(body)}, 200 if self.has_render else 404)
        if body.get("reasoning_effort") == "none":
            return handler.reply({"message": "Harmony has no such effort"}, 400)
        return Systemless.on_probe(self, handler, body)


@pytest.mark.parametrize("drops", ["system", "tool"])
@pytest.mark.parametrize(
    ("kind", "settings"),
    [(Counting, {}), (Gated, {}), (Harmonious, {}), (Harmonious, {"has_render": False})],
)
def test_an_engine_that_does_not_render_its_prompts_drops_nothing_unseen(
    nodes, pytestconfig, monkeypatch, kind, settings, drops
):
    monkeypatch.setenv("QUILLPATH_TRUST_TEMPLATE", "false")
    router = nodes.router("--tokenizer", pytestconfig.rootpath / "crates/prompt/vocabulary")
    nodes.bridge(nodes.engine(kind, drops=drops, **settings))
    nodes.ready()
    chat = CHAT | {"path": "/v1/messages", "max_tokens": 1}
    assert ask(router, **chat).status == 200
    for _ in range(2):
        answer = ask(router, system="Never delete a file.", **chat)
        is_named = "Never delete a file." in answer.body
        assert (answer.status, is_named) == ((400, True) if drops == "system" else (200, False))


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_stream_in_http_1_0_ends_cleanly_only_if_it_is_whole(nodes, is_killed):
    def on_request(handler, _):
        handler.open_stream()
        handler.say("first")
        may_end.wait()
        handler.say("last", "stop")
        return handler.close_stream()

    nodes.callback((may_end := threading.Event()).set)
    router = nodes.router()
    nodes.bridge(nodes.engine(on_request=on_request))
    nodes.ready()
    address, body = router.url.removeprefix("http://"), json.dumps(CHAT | {"stream": True})
    head = f"host: {address}\r\ncontent-type: application/json\r\ncontent-length: {len(body)}"
    with socket.create_connection(pair(address), 60) as link, link.makefile("rb") as reply:
        link.sendall(f"POST /v1/chat/completions HTTP/1.0\r\n{head}\r\n\r\n{body}".encode())
        assert any(b"first" in line for line in reply)
        if is_killed:
            router.kill()
            pytest.raises(ConnectionResetError, reply.read)
        else:
            may_end.set()
            assert reply.read().endswith(b"[DONE]\n\n")


def test_a_router_that_loses_its_folder_serves_no_other_model_under_the_name(nodes):
    router, worker = nodes.router(), nodes.worker()
    nodes.ready()
    right = ask(router, [1, 2, 3], max_tokens=4)
    assert right.status == 200
    router.kill()
    worker.kill()
    shutil.rmtree(nodes.folder / router.name)
    router.start().answers("/live")
    odd = nodes.worker("--profile", "full")
    assert odd.says("no ledger") and ask(router, [1]).status == 503
    router.kill(), nodes.begin_again(router), router.start()
    assert odd.says("other answers") and ask(router, [1]).status == 503
    worker.start().answers("/ready")
    assert ask(router, [1, 2, 3], max_tokens=4).text == right.text
