"""Who may say what a model's name stands for, and what a new definition does to open answers."""

import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import expected, quillpath
from cluster import ROOT, binary, eventually, up
from fleet import Fleet, ask, known_bug, live_at, promise, status_of
from tenancy import awaits, forget

PROMPT = list(range(1, 40))
RIGHT = expected(PROMPT, tenant="default")
#: Longer than a new model's first worker must wait.
HEARING = 3
VOCABULARY = ROOT / "crates/prompt/vocabulary"


def outcomes(router, seconds=HEARING):
    """The texts and the refusals that a router gives in that time."""
    seen, end = set(), time.monotonic() + seconds
    while time.monotonic() < end:
        answer = ask(router, PROMPT, model="stand-in")
        seen.add(answer.text if answer.status == 200 else answer.status)
        time.sleep(0.05)
    return seen


def misconfigured(router):
    return router.call("/status").json()["misconfigured"]


def has_linked(router, node):
    eventually(lambda: node.name in live_at(router), f"{node.name} to link to {router.name}")


def answers_rightly(router):
    eventually(lambda: ask(router, PROMPT).text == RIGHT, f"{router.name} to answer")


@pytest.mark.parametrize("company", ["itself", "a peer", "a chain", "a purged store"])
def test_a_joining_router_defines_nothing_while_its_cluster_is_out_of_reach(nodes, company):
    head, worker = nodes.router(), nodes.worker()
    store = nodes.store()
    nodes.ready()
    assert head.call("/purge", {"tenant": "other"}).status == 200
    for node in head, worker, store:
        node.kill()

    own, peer = nodes.address(), nodes.address()
    joins = {"itself": [own, head.listen], "a peer": [peer, head.listen], "a chain": [peer]}
    router = nodes.router("--join", ",".join(joins.get(company, [head.listen])), listen=own)
    if company == "a peer":
        nodes.router("--join", f"{own},{head.listen}", listen=peer)
    if company == "a chain":
        nodes.router("--join", nodes.router("--join", head.listen).listen, listen=peer)
    if "store" in company:
        store.argv[store.argv.index("--routers") + 1] = own
        has_linked(router.answers("/live"), store.start())
    router.answers("/live"), nodes.worker("--routers", own, "--profile", "full").says("turned")
    assert outcomes(router) == {503}
    head.start()
    worker.start()
    answers_rightly(router)


def test_a_router_of_up_knows_its_model_without_its_folder_or_its_peers(nodes):
    with up("--workers", 1, "--stores", 0, "--profile", "light") as cluster:
        flags = [it for it in cluster.routers[0].argv if it.startswith("--expect-model")]
    router, odd = nodes.router(*flags), nodes.worker("--profile", "full")
    router.answers("/ready")
    eventually(lambda: "turned" in odd.log() or odd.name in live_at(router), "the worker to dial")
    assert outcomes(router) == {503}
    nodes.worker()
    answers_rightly(router)


@contextlib.contextmanager
def up_in(folder, *flags):
    argv = [binary(), "up", "--dir", folder, "--port", 0, "--stores", 0, *flags]
    with subprocess.Popen([*map(str, argv)], stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def router_in(folder):
    manifest = folder / "cluster.json"
    eventually(manifest.exists, "up", 60)
    return json.loads(manifest.read_text())["nodes"][0]


@pytest.mark.parametrize("role", ["router", "worker"])
def test_an_up_that_fails_redefines_nothing(tmp_path, role):
    def definitions():
        saved = json.loads((tmp_path / "routers/router-0/ledger.json").read_text())
        return {name: it["definition"] for name, it in saved["contents"]["models"].items()}

    with up_in(tmp_path, "--workers", 1, "--profile", "light"):
        router_in(tmp_path)
    before = definitions()
    mistake = f"--{role}-arg=--admin-token-file={tmp_path}/missing"
    with up_in(tmp_path, "--workers", 1, "--profile", "full", mistake) as process:
        assert process.wait(60) != 0
    assert definitions() == before
    with up_in(tmp_path, "--workers", 1, "--profile", "full"):
        router_in(tmp_path)
    assert definitions() != before


def test_a_router_with_another_tokeniser_refuses_text_until_the_model_is_redefined(nodes, tmp_path):
    for name in ["same", "other"]:
        (tmp_path / name).mkdir()
    vocabulary = json.loads((VOCABULARY / "tokenizer.json").read_text())
    (tmp_path / "same/tokenizer.json").write_text(json.dumps(vocabulary, indent=1), newline="\r\n")
    (tmp_path / "other/tokenizer.json").write_text(json.dumps(vocabulary))
    for name, more in [("same", ""), ("other", "Answer in French. ")]:
        template = more + (VOCABULARY / "chat_template.jinja").read_text()
        (tmp_path / name / "chat_template.jinja").write_text(template)
    head, worker = nodes.router("--tokenizer", tmp_path / "same"), nodes.worker()
    nodes.ready()
    (tmp_path / "same/tokenizer.json").write_text(json.dumps(vocabulary))
    same, other = (
        nodes.router("--join", head.listen, "--tokenizer", tmp_path / name)
        for name in ["same", "other"]
    )
    nodes.ready()

    def chats():
        return [ask(it, messages=[{"role": "user", "content": "Hi"}]) for it in (head, same, other)]

    first, second, odd = chats()
    assert (first.status, second.text, odd.status) == (200, first.text, 503)
    assert "--tokenizer" in odd.body and ask(other, PROMPT).text == RIGHT
    eventually(lambda: other.name in str(head.call("/status").json()["health"]), "its name")

    assert quillpath("redefine", "--like", worker.name, "--admin", other.admin).returncode == 0
    eventually(lambda: [it.status for it in chats()] == [503, 503, 200], "the new tokeniser")


@pytest.mark.parametrize("then", ["nothing", "its worker dies", "it is undone"])
def test_a_new_definition_lets_accepted_streams_finish(nodes, then):
    router = nodes.router()
    old = [nodes.worker("--decode-tokens-per-s", 20) for _ in range(2)]
    nodes.ready()
    new = nodes.worker("--profile", "full")
    eventually(lambda: misconfigured(router), "the new worker to dial")
    begun = []
    with ThreadPoolExecutor() as pool:
        stream = pool.submit(ask, router, PROMPT, max_tokens=80, stream=True, on_event=begun.append)
        eventually(lambda: begun, "the stream to begin")
        assert router.call("/redefine", {"like": new.name}).status == 200
        eventually(lambda: ask(router, PROMPT).worker == new.name, "the new worker to answer")
        if then == "its worker dies":
            nodes[begun[0].worker].kill()
        if then == "it is undone":
            for worker in old:
                worker.kill()
            eventually(lambda: not misconfigured(router), "the old workers to be forgotten")
            new.restart()
            has_linked(router, new)
            old[0].start()
            eventually(lambda: old[0].name in misconfigured(router), "an old worker to dial")
            router.call("/redefine", {"like": old[0].name})
        answer = stream.result()
    assert answer.is_whole and answer.text == expected(PROMPT, 80, tenant="default")
    if then == "nothing":
        eventually(lambda: status_of(f"{old[0].admin}/ready") == 503, "the old worker to go")


def test_of_two_live_workers_with_one_name_and_address_the_first_stays(nodes):
    router, first = nodes.router(), nodes.worker()
    nodes.ready()
    twin = nodes.worker("--name", first.name, "--advertise", first.listen)
    eventually(lambda: "same --name" in twin.log() or "has left" in router.log(), "a verdict")
    assert outcomes(router, 1) == {RIGHT} and "has left" not in router.log()
    first.kill()
    twin.answers("/ready")


def test_a_router_joins_every_address_of_a_name(nodes, tmp_path):
    """The name leads to the new router first, as resolvers sort a host's own address."""
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("a hosts file of the router's own needs a mount namespace")
    head = nodes.router()
    nodes.worker()
    nodes.ready()
    (host, port), own = head.listen.split(":"), Fleet(tmp_path).host
    (tmp_path / "hosts").write_text(f"{own} routers\n{host} routers\n")
    script = f'mount --bind {tmp_path}/hosts /etc/hosts && exec {binary()} "$@"'
    program = tmp_path / "router"
    program.write_text(f"#!/bin/sh\nexec unshare -rm sh -c '{script}' sh \"$@\"\n")
    program.chmod(0o755)
    new = nodes.router("--join", f"routers:{port}", listen=f"{own}:{port}", program=program)
    assert ask(new.answers("/ready"), PROMPT).text == RIGHT


def redefine_like(router, worker):
    return quillpath("redefine", "--like", worker.name, "--admin", router.admin)


def test_a_fast_clock_does_not_undo_a_later_definition_that_is_confirmed(nodes, fast_clock):
    fast = nodes.router(env=fast_clock)
    other = nodes.router("--join", fast.listen)
    right, store = nodes.worker(), nodes.store()
    nodes.ready(), other.kill(), store.kill(), right.kill()
    odd = nodes.worker("--profile", "full")
    eventually(lambda: odd.name in misconfigured(fast), "the odd worker to dial")
    assert awaits(redefine_like(fast, odd), other.name)
    fast.kill(), odd.kill(), other.start(), store.start(), right.start().answers("/ready")
    assert awaits(redefine_like(other, right), fast.name)
    fast.start().answers("/ready")
    eventually(lambda: redefine_like(other, right).returncode == 0, "the repeat")
    assert odd.start().says("turned this node away")
    answers_rightly(fast), answers_rightly(other)


@known_bug("forgotten_fast_clock_undoes_definition")
def test_a_forgotten_routers_fast_clock_does_not_undo_a_confirmed_definition(nodes, fast_clock):
    fast = nodes.router(env=fast_clock)
    other = nodes.router("--join", fast.listen)
    right = nodes.worker()
    nodes.ready(), other.kill(), right.kill()
    odd = nodes.worker("--profile", "full")
    eventually(lambda: odd.name in misconfigured(fast), "the odd worker to dial")
    assert awaits(redefine_like(fast, odd), other.name)
    fast.kill(), odd.kill(), other.start().answers("/live")
    assert forget(other, fast.name) == 0
    right.start().answers("/ready")
    assert redefine_like(other, right).returncode == 0
    answers_rightly(other)
    fast.start().answers("/live"), odd.start()
    eventually(lambda: misconfigured(other), "one of the two workers to be turned away")
    # Only routers that have each other's ledgers confirm this.
    eventually(lambda: fast.call("/purge", {"tenant": "other"}).status == 200, "both to meet")
    promise((seen := outcomes(other)) == {RIGHT}, seen)


def test_routers_that_expect_different_profiles_agree_on_one_when_they_meet(nodes, fast_clock):
    for profile, env in [("light", fast_clock), ("full", None)]:
        router = nodes.router(f"--expect-model=stand-in={profile}", env=env)
        nodes.worker("--routers", router.listen, "--profile", profile).answers("/ready")
    nodes.store()

    def losers():
        return [it for it in nodes.of("worker") if "turned this node away" in it.log()]

    eventually(losers, "one definition to lose", 15)
    texts = [
        eventually(lambda it=it: ask(it, PROMPT).text, "an answer") for it in nodes.of("router")
    ]
    assert len(losers()) == 1 and texts[0] == texts[1]


def test_no_request_is_refused_while_a_new_definitions_workers_dial_again(nodes):
    router, old = nodes.router(), nodes.worker()
    nodes.ready()
    new = nodes.worker("--profile", "full")
    eventually(lambda: router.call("/status").json()["misconfigured"], "the new worker to dial")
    assert ask(router, PROMPT).worker == old.name
    with ThreadPoolExecutor() as pool:
        with new.paused():
            assert router.call("/redefine", {"like": new.name}).status == 200
            answer = pool.submit(ask, router, PROMPT, max_tokens=1)
            time.sleep(0.1)
        assert (answer.result().status, answer.result().worker) == (200, new.name)


@pytest.mark.parametrize("has_near_model", [False, True])
def test_a_restarted_router_that_is_ready_serves_a_distant_workers_model(nodes, has_near_model):
    inner = nodes.address()
    proxy = nodes.proxy(inner, 0.15)
    router = nodes.router("--advertise", proxy.address, listen=inner)
    nodes.worker("--routers", proxy.address)
    if has_near_model:
        nodes.define(nodes.worker("--routers", inner, "--model", "near"))
    nodes.ready()
    assert ask(router, PROMPT, model="stand-in").text == RIGHT
    router.restart().answers("/ready")
    answer = ask(router, PROMPT, model="stand-in")
    assert answer.text == RIGHT, answer.body
