"""Who may say what a model's name stands for, and what a new definition does to open answers."""

import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import expected, quillpath
from cluster import ROOT, binary, eventually, up
from fleet import Fleet, ask, live_at, status_of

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
    has_linked(router.answers("/live"), nodes.worker("--routers", own, "--profile", "full"))
    assert outcomes(router) == {503}
    head.start()
    worker.start()
    answers_rightly(router)


def test_new_routers_that_join_each_other_define_a_model(nodes):
    addresses = [nodes.address() for _ in range(3)]
    routers = [nodes.router("--join", ",".join(addresses), listen=it) for it in addresses]
    nodes.worker("--routers", addresses[0])
    for router in routers:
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


def test_a_router_that_was_told_nothing_does_not_take_an_odd_workers_word(nodes):
    head = nodes.router()
    nodes.worker()
    nodes.ready()
    lone = nodes.router(founds=False).answers("/live")
    odd = nodes.worker("--routers", lone.listen, "--profile", "full")
    has_linked(lone, odd)
    assert outcomes(lone) == {503}
    assert "--founder" in misconfigured(lone)[odd.name]
    eventually(lambda: "--founder" in odd.log(), "the worker to be told why")
    nodes.worker("--routers", f"{head.listen},{lone.listen}")
    answers_rightly(lone)


def test_a_router_needs_to_be_a_founder_only_once_and_only_for_stand_ins(nodes):
    router = nodes.router(founds=False)
    nodes.bridge(nodes.engine())
    nodes.ready()
    assert ask(router, PROMPT).status == 200
    worker = nodes.worker()
    has_linked(router, worker)
    assert outcomes(router) == {503}
    for flags in ["--founder"], []:
        router.restart(*flags)
        eventually(lambda: ask(router, PROMPT, model="stand-in").text == RIGHT, "an answer")
        eventually((nodes.folder / "router-0/ledger.json").exists, "the ledger to be saved")


def test_a_router_that_once_ran_alone_brings_no_definition_when_it_joins(nodes):
    trial, odd = nodes.router(), nodes.worker("--profile", "full")
    nodes.ready()
    assert trial.call("/redefine", {"like": odd.name}).status == 200
    trial.stop()
    odd.stop()
    head = nodes.router()
    nodes.worker("--routers", head.listen)
    answers_rightly(head)
    for _ in range(2):
        trial.start("--join", head.listen).answers("/ready")
        answers_rightly(trial)
        assert outcomes(head, 0.5) == {RIGHT}
        trial.stop()

    # Now that it has joined, its folder is the cluster's, and needs no other router.
    head.kill()
    nodes.of("worker")[-1].kill()
    trial.start("--join", head.listen)
    nodes.worker("--routers", trial.listen)
    answers_rightly(trial)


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


def test_an_up_that_joins_brings_no_definition_from_its_own_trial(tmp_path):
    own = ["--workers", 1, "--advertise", "127.0.0.1", "--name-prefix", "b"]
    with up("--workers", 1, "--stores", 0, "--profile", "light") as cluster:
        (head,) = cluster.routers
        for name in ["cluster", "block"]:
            own += [f"--{name}-secret-file", cluster.folder / f"{name}.secret"]
        with up_in(tmp_path, *own, "--profile", "full"):
            router_in(tmp_path)
        join = ["--join", head.argv[head.argv.index("--listen") + 1]]
        with up_in(tmp_path, *own, "--profile", "light", *join):
            assert outcomes(head) == {RIGHT}
            router_in(tmp_path)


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


@pytest.mark.parametrize("by", ["workers", "an operator"])
def test_a_fast_clock_does_not_decide_between_definitions_that_were_made_apart(
    nodes, fast_clock, by
):
    """The earlier of two proposals wins, and the later of two orders."""
    profiles = ["light", "full"] if by == "workers" else ["full", "light"]
    for profile, env in zip(profiles, [fast_clock, None], strict=True):
        router = nodes.router(env=env)
        worker = nodes.worker("--routers", router.listen, "--profile", profile).answers("/ready")
        if by == "an operator":
            router.call("/redefine", {"like": worker.name})
    nodes.store()
    (odd,) = (it for it in nodes.of("worker") if "full" in it.argv)
    eventually(lambda: "turned this node away" in odd.log(), "the odd worker to lose", 15)
    for router in nodes.of("router"):
        answers_rightly(router)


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
        nodes.worker("--routers", inner, "--model", "near")
    nodes.ready()
    assert ask(router, PROMPT, model="stand-in").text == RIGHT
    router.restart().answers("/ready")
    answer = ask(router, PROMPT, model="stand-in")
    assert answer.text == RIGHT, answer.body
