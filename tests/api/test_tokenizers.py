"""A model is given its own tokeniser or none, and a count is the engine's if that can tell."""

import json
import re
import threading
import time

import pytest
from cluster import eventually, request
from engine import MODEL, Engine
from fleet import ask, credit, metric, repeating

TEXT = "def add(a, b): return a + b\n" * 8
CHAT = [{"role": "user", "content": TEXT}]


def tokens_of(text, shift=0):
    return [(byte + shift) % 256 for byte in text.encode()]


def folder_for(path, shift=0, mark=":"):
    """The tokeniser of a `Bytewise` with these settings."""
    printable = [*range(33, 127), *range(161, 173), *range(174, 256)]
    others = (it for it in range(256) if it not in printable)
    letters = {it: chr(it) for it in printable} | {it: chr(256 + n) for n, it in enumerate(others)}
    vocab = {letter: (byte + shift) % 256 for byte, letter in letters.items()}
    level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": True}
    parts = {"pre_tokenizer": level, "decoder": level, "added_tokens": [], "version": "1.0"}
    path.mkdir(parents=True)
    model = {"type": "BPE", "vocab": vocab, "merges": []}
    (path / "tokenizer.json").write_text(json.dumps(parts | {"model": model}))
    turn = "{{ it.role }}" + mark + "{{ it.content }}"
    (path / "chat_template.jinja").write_text("{% for it in messages %}" + turn + "{% endfor %}")
    return path


class Bytewise(Engine):
    """A byte is a token. It names `root` as its model's folder."""

    shift, mark, root, tokenizer_path, can_count = 0, ":", None, None, True
    has_events = False

    def tokens(self, body):
        turns = (f"{it['role']}{self.mark}{it['content']}" for it in body.get("messages", []))
        text = body.get("prompt") or "".join(turns)
        if isinstance(text, list):
            return text
        # As with SmolLM2 on vLLM, some digits come out otherwise than the model's files say.
        return tokens_of(text.replace("  1", "\1"), self.shift)

    def cards(self):
        return [it | {"root": str(self.root)} for it in super().cards()]

    def on_get(self, handler):
        page = {"tokenizer_path": str(self.tokenizer_path)}
        return handler.path == "/model_info" and handler.reply(page)

    def on_probe(self, handler, body):
        if handler.path == "/tokenize":
            return handler.reply({"tokens": self.tokens(body)}, 200 if self.can_count else 404)


def serve(nodes, flags, *settings, env=None):
    router, engines = (
        nodes.router(*flags, env=env),
        [nodes.engine(Bytewise, **it) for it in settings],
    )
    for engine in engines:
        nodes.bridge(engine)
    nodes.ready()
    return router, engines


def tokenise(router, **body):
    answer = ask(router, path="/tokenize", **body)
    return json.loads(answer.body)["tokens"] if answer.status == 200 else answer.status


def knows_tokens(router, engine):
    """Whether the router has keyed a chat by the engine's own tokens."""
    assert ask(router, model=engine.model, messages=CHAT, max_tokens=1).status == 200
    body = {"model": engine.model, "tenant": "default"}
    eventually(
        lambda: router.call("/explain", body | {"messages": CHAT}).json()["holders"], "credit"
    )
    return bool(credit(router, engine.tokens({"messages": CHAT}), model=engine.model))


def status(router):
    return router.call("/status").json()


@pytest.mark.parametrize("can_count", [True, False])
@pytest.mark.parametrize("other", [{"shift": 100}, {"mark": "="}], ids=["vocabulary", "template"])
def test_one_model_never_gets_anothers_tokens(nodes, tmp_path, other, can_count):
    settings = {"can_count": can_count}
    flags = ["--tokenizer", folder_for(tmp_path / "own")]
    router, [own, infiller] = serve(
        nodes, flags, settings, settings | other | {"model": "infiller"}
    )
    for body in {"prompt": TEXT}, {"messages": CHAT}:
        expected = infiller.tokens(body) if can_count else 400
        assert tokenise(router, model="infiller", **body) == expected
    assert [knows_tokens(router, it) for it in (own, infiller)] == [can_count, False]


def test_the_advice_gives_a_tokeniser_to_one_model_alone(nodes, tmp_path):
    settings = {"can_count": False}
    router, engines = serve(nodes, [], settings, settings | {"model": "infiller", "shift": 100})
    flag, model = re.search(r"(--\S+) (\S+)=DIR", status(router)["advice"]).groups()
    named, other = sorted(engines, key=lambda it: it.model != model)
    router.restart(flag, f"{model}={folder_for(tmp_path / 'named', named.shift)}")
    nodes.ready()
    assert tokenise(router, model=model, prompt=TEXT) == tokens_of(TEXT, named.shift)
    assert tokenise(router, model=other.model, prompt=TEXT) == 400


@pytest.mark.parametrize("flag", ["--tokenizer=", f"--model-tokenizer={MODEL}="])
def test_a_folder_that_the_engine_belies_is_not_used_and_is_named(nodes, tmp_path, flag):
    router, [engine] = serve(nodes, [f"{flag}{folder_for(tmp_path / 'other', 100)}"], {})
    assert tokenise(router, prompt=TEXT) == tokens_of(TEXT)
    assert f"{flag.split('=')[0]} of {MODEL} is not used" in str(status(router)["health"])
    assert not knows_tokens(router, engine)


def test_a_count_is_the_engines_even_where_the_models_own_files_differ(nodes, tmp_path):
    router, [engine] = serve(nodes, ["--tokenizer", folder_for(tmp_path / "own")], {})
    assert knows_tokens(router, engine)
    assert tokenise(router, prompt="a  1") == tokens_of("a\1")


@pytest.mark.parametrize("place", ["root", "tokenizer_path", "download"])
def test_the_tokeniser_that_an_engine_names_is_found_with_no_flag(nodes, tmp_path, place):
    revisions = tmp_path / "hub/models--acme--coder/snapshots"
    folder_for(revisions / "older", mark="=")
    folder = folder_for(revisions / "newer")
    settings = {
        "root": {"root": folder},
        "tokenizer_path": {
            "owner": "sglang",
            "root": revisions / "older",
            "tokenizer_path": folder,
        },
        "download": {"root": "acme/coder"},
    }
    router, [engine] = serve(nodes, [], settings[place], env={"HF_HOME": str(tmp_path)})
    router.says("found the tokeniser")
    assert knows_tokens(router, engine) and "tokenizer" not in str(status(router)["advice"])


@pytest.mark.parametrize("other", [{"shift": 100}, {"mark": "="}], ids=["vocabulary", "template"])
def test_other_files_at_the_path_that_an_engine_names_are_not_used(nodes, tmp_path, other):
    router, _ = serve(nodes, [], {"root": folder_for(tmp_path / "model", **other)})
    router.says("gives other tokens")
    assert "--model-tokenizer" in status(router)["advice"]


@pytest.mark.parametrize("is_given", [False, True], ids=["none", "wrong"])
def test_only_a_wrong_tokeniser_raises_the_alarm(nodes, tmp_path, is_given):
    folder = folder_for(tmp_path / "model", mark="===")
    flags = [f"--model-tokenizer={MODEL}={folder}"] * is_given
    router, _ = serve(nodes, flags, {"can_count": False})
    for turn in range(20):
        chat = {"model": MODEL, "messages": [{"role": "user", "content": f"{turn}{TEXT}"}]}
        assert request(f"{router.url}/v1/chat/completions", chat).status == 200
    assert metric(nodes["bridge-0"], "bridge_mismatch_alarm") == is_given


def test_a_version_gets_no_prompt_that_was_fitted_to_another_versions_template(nodes):
    class WithTools(Bytewise):
        def tokens(self, body):
            return list(json.dumps(body.get("tools", "")).encode()) + super().tokens(body)

    router, root = nodes.router(), folder_for(nodes.folder / "v1")
    nodes.bridge(nodes.engine(Bytewise, root=root), "--weights-version=v1", "--session-percent=0")
    nodes.bridge(engine := nodes.engine(WithTools), "--weights-version=v2")
    nodes.ready()
    router.says("found the tokeniser")
    time.sleep(0.5)
    messages = [{"role": "user", "content": "hi"}]
    tools = [{"name": "f", "input_schema": {"type": "object"}}]
    assert ask(router, path="/v1/messages", messages=messages, tools=tools, max_tokens=2).is_whole
    assert engine.seen[-1]["messages"] == messages


@pytest.mark.parametrize("has_tokenizer", [False, True])
def test_one_tenants_count_keeps_no_other_tenant_from_the_engine(nodes, has_tokenizer):
    class OneTokeniser(Bytewise):
        """Like vLLM, it tokenises one text at a time, and limits a count by no window."""

        def on_probe(self, handler, body):
            if handler.path == "/tokenize" and len(handler.raw) > 1e5:
                with turn:
                    time.sleep(len(handler.raw) / 3e5)
                return handler.reply({"tokens": [1]})
            return super().on_probe(handler, body)

        def on_request(self, handler, body):
            with turn:
                pass

    turn, others = threading.Lock(), []
    router = nodes.router(*["--tokenizer", folder_for(nodes.folder / "own")] * has_tokenizer)
    nodes.bridge(nodes.engine(OneTokeniser))
    nodes.tried()
    messages = [{"role": "user", "content": "a bc " * 1_000_000}]
    with repeating(lambda: others.append(ask(router, "hi", "globex", max_tokens=1))):
        eventually(lambda: others, "a first answer")
        count = ask(router, None, "acme", path="/v1/messages/count_tokens", messages=messages)
    assert {it.status for it in others} == {200}
    assert count.status == (200 if has_tokenizer else 413), count.body
