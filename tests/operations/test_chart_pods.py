"""The chart's pods serve through an upgrade and a rollback that real controllers carry out."""

import contextlib
import itertools
import os
import random
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest
from cluster import eventually, request
from engine import MODEL, Engine, words
from fleet import ask
from kube import ApiServer, needs
from kubelet import HOST, Kubelet, make_network, shell, status

pytestmark = [
    pytest.mark.long,
    needs("helm", "etcd", "kube-apiserver", "kube-controller-manager"),
]
NAMESPACES = ["unshare", "--user", "--map-root-user", "--net", "--mount"]
TOKENS = 10


@pytest.mark.parametrize("scenario", ["defaults", "upgrade", "rollback", "handover", "loss"])
def test_the_pods_serve(scenario, tmp_path):
    if subprocess.run([*NAMESPACES, "true"]).returncode:
        pytest.skip("needs user namespaces")
    # Nothing outlives the first process of a namespace of process ids.
    argv = [*NAMESPACES, "--pid", "--mount-proc", "--kill-child", sys.executable, __file__]
    paths = {"PYTHONPATH": os.pathsep.join(sys.path), "PATH": os.environ["PATH"] + ":/usr/sbin"}
    subprocess.run([*argv, scenario, tmp_path], env=os.environ | paths, check=True, timeout=240)


class Cluster(contextlib.ExitStack):
    def start(self, folder):
        make_network()
        self.api = self.enter_context(ApiServer(folder, HOST))
        self.kubelet = self.enter_context(Kubelet(self.api, folder))
        self.numbers = itertools.count(1)

    def begin(self, *revisions):
        """The first pods are those of the last revision."""
        for values in revisions:
            self.api.deploy(values)
        self.api.run_controllers()
        eventually(lambda: self.api.call("GET", "serviceaccounts/default"), "the controllers")

    def engine(self, labels, **settings):
        """A scripted engine, and a Ready pod that has its address."""
        number = next(self.numbers)
        name, host = f"engine-{number}", f"10.77.2.{number}"
        shell(f"ip address add {host}/16 dev pods")
        engine = Engine(f"{host}:8000", f"{host}:5557", f"{host}:5657", **settings).start()
        self.callback(engine.stop)
        safe = {"runAsNonRoot": True, "seccompProfile": {"type": "RuntimeDefault"}}
        safe |= {"allowPrivilegeEscalation": False, "capabilities": {"drop": ["ALL"]}}
        spec = {"containers": [{"name": "engine", "image": "scripted", "securityContext": safe}]}
        self.api.call("POST", "pods", {"metadata": {"name": name, "labels": labels}, "spec": spec})
        self.api.call("PATCH", f"pods/{name}/status", status(host, True))
        return engine

    def key(self, tenant):
        return self.api.secret(f"quillpath-key-{tenant}")["key"]

    def routers(self):
        """Those to which the Service sends."""
        return self.kubelet.endpoints.get("quillpath", [])

    def ask(self, key, prompt, model=MODEL, router=None, **body):
        router = SimpleNamespace(url=f"http://{router or random.choice(self.routers())}")
        headers = {"authorization": f"Bearer {key}"}
        return ask(router, prompt, headers=headers, model=model, max_tokens=TOKENS, **body)

    def admin(self, pod, path, body=None):
        token = self.api.secret("quillpath-admin-secret")["admin.token"].strip()
        url = f"http://{pod.address}:{pod.port('admin')}{path}"
        return request(url, body, {"authorization": f"Bearer {token}"}).json()

    def await_live(self, count):
        """Until both routers are ready, and have so many workers and stores."""

        def is_so():
            assert not self.kubelet.faults
            if len(self.routers()) == 2:
                views = [
                    self.admin(it, "/status")["nodes"] for it in self.kubelet.running("router")
                ]
                are_live = lambda it: it["state"] == "live" and it["role"] != "router"  # noqa: E731
                return all(sum(map(are_live, nodes)) == count for nodes in views)

        eventually(is_so, f"{count} live nodes", 60)

    def await_idle(self):
        """Until then a router may prefer an idle engine to the one that has a short prompt."""

        def is_idle(router):
            loads = (it.get("load") for it in self.admin(router, "/status")["nodes"])
            return not any(it and it["jobs"] for it in loads)

        eventually(lambda: all(map(is_idle, self.kubelet.running("router"))), "idle engines")

    def await_model(self, key, model=MODEL):
        """A new model gets a 503 for a second, until its name is defined."""
        for router in self.routers():
            eventually(lambda it=router: self.ask(key, [1], model, it).status != 503, model)

    def await_replacement(self, old):
        """Of each of these pods, by one that is ready."""

        def is_so():
            assert not self.kubelet.faults
            return not any(it.is_alive() for it in old) and len(self.kubelet.running()) == len(old)

        eventually(is_so, "new pods", 120)

    @contextlib.contextmanager
    def load(self, key):
        """Four clients stream meanwhile, and each must get every answer whole."""
        answers, done = [], threading.Event()

        def converse(client):
            prompt = [1000 * client + it for it in range(160)]
            while not done.is_set():
                answers.append(self.ask(key, prompt, stream=True))

        with ThreadPoolExecutor(4) as pool:
            clients = pool.map(converse, range(1, 5))
            try:
                yield
            finally:
                done.set()
            list(clients)
        wrong = [it for it in answers if not it.is_whole or it.text != "".join(words(TOKENS))]
        print(f"{len(wrong)} of {len(answers)} answers were wrong")
        assert len(answers) > 20 and not wrong, wrong[:3]


def defaults(cluster):
    """They serve vLLM and llama.cpp. Beside a second tenant, nobody hits llama.cpp's cache."""
    label, prompt = {"quillpath/engine": "quillpath"}, list(range(64))
    cluster.begin({})
    cluster.engine(label)
    cluster.engine(label, owner="llamacpp", model="small", honours_salts=False)
    stranger = cluster.engine({"quillpath/engine": "another"})
    cluster.await_live(2)
    key = cluster.key("default")
    for model in (MODEL, "small"):
        cluster.await_model(key, model)
        answer = cluster.ask(key, prompt, model)
        assert answer.status == 200, answer.body
    assert cluster.ask("sk-guessed", prompt).status == 401

    bridges = cluster.kubelet.running("bridge")
    cluster.api.deploy({"tenants": {"list": [{"name": "default"}, {"name": "acme", "weight": 2}]}})
    eventually(lambda: not any(it.is_alive() for it in bridges), "new bridges", 90)
    other = cluster.key("acme")
    eventually(lambda: cluster.ask(other, prompt).status == 200, "the second tenant's answer")
    for asker in (key, other, other):
        eventually(lambda it=asker: cluster.ask(it, prompt, "small").status == 200, "an answer")
        assert '"cached_tokens":0' in cluster.ask(asker, prompt, "small").body.replace(" ", "")
    assert cluster.ask(key, prompt).status == 200
    assert not stranger.seen


def values_at(tag):
    engines = {"selector": "app in (vllm)", "eventsPort": 5557, "replayPort": 5657, "seats": 256}
    tenants = {"list": [{"name": "acme", "max_wait_s": 10, "requests_per_minute": 10_000_000}]}
    stores = {"replicas": 2, "size": "1Gi"}
    return {"image": {"tag": tag}, "engines": engines, "tenants": tenants, "stores": stores}


def replace_every_pod(cluster, command):
    """No request fails, and the engines' caches still hit."""
    for _ in range(3):
        cluster.engine({"app": "vllm"})
    cluster.await_live(5)
    key, prompt = cluster.key("acme"), list(range(50_000, 50_640))
    cluster.await_model(key)
    assert cluster.ask(key, prompt).status == 200
    old = cluster.kubelet.running()
    with cluster.load(key):
        command()
        cluster.await_replacement(old)
        cluster.await_live(5)
    cluster.await_idle()
    answer = cluster.ask(key, prompt)
    assert '"cached_tokens":624' in answer.body.replace(" ", ""), (answer.headers, answer.body)
    assert all("could join as a worker" not in it.log() for it in cluster.kubelet.running("store"))


def upgrade(cluster):
    cluster.begin(values_at("old"))
    replace_every_pod(cluster, lambda: cluster.api.deploy(values_at("new")))


def rollback(cluster):
    cluster.begin(values_at("old"), values_at("new"))
    replace_every_pod(cluster, lambda: cluster.api.helm("rollback", "quillpath", 1))


def handover(cluster):
    """An engine with one tenant gets another only with a new pod, not by a rollback."""
    tenants = {"list": [{"name": "first"}, {"name": "second"}]}
    values = {"tenants": tenants, "bridges": {"replicas": 1}}

    def check(**statuses):
        for name, expected in statuses.items():
            if expected == 200:
                cluster.await_model(cluster.key(name))
            answer = cluster.ask(cluster.key(name), [1, 2, 3])
            assert answer.status == expected, (name, answer.status, answer.body)

    def replace_bridge(command, *arguments):
        (bridge,) = cluster.kubelet.running("bridge")
        command(*arguments)
        eventually(lambda: not bridge.is_alive(), "a new bridge", 60)
        cluster.await_live(1)

    def add_engine():
        cluster.engine({"quillpath/engine": "quillpath"}, owner="llamacpp", honours_salts=False)
        cluster.await_live(1)

    cluster.begin(values | {"engines": {"tenant": "first"}})
    add_engine()
    check(first=200, second=403)
    replace_bridge(cluster.api.deploy, values | {"engines": {"tenant": "second"}})
    check(second=403, first=403)
    replace_bridge(cluster.api.deploy, values | {"engines": {"tenant": "second", "group": "b"}})
    check(second=403, first=403)
    cluster.api.call("DELETE", "pods/engine-1")
    cluster.await_live(0)
    add_engine()
    check(second=200, first=403)
    replace_bridge(cluster.api.helm, "rollback", "quillpath", 1)
    check(second=200, first=403)


def loss(cluster):
    """A lone router whose volume is wiped does not begin a ledger that lacks a removal."""
    cluster.begin({"routers": {"replicas": 1}, "bridges": {"replicas": 0}})
    eventually(lambda: cluster.kubelet.running("init"), "the Job")
    eventually(lambda: cluster.routers() and not cluster.kubelet.running("init"), "its end", 60)
    (old,) = cluster.kubelet.running("router")
    old.after_exit = lambda: shutil.rmtree(old.volume("data"))
    cluster.api.call("DELETE", f"pods/{old.name}")
    cluster.await_replacement([old])
    (new,) = cluster.kubelet.running("router")
    eventually(lambda: "quillpath init" in new.log(), "its advice", 30)
    assert not cluster.routers()
    cluster.api.deploy({"routers": {"replicas": 1}, "bridges": {"replicas": 0}, "init": True})
    eventually(cluster.routers, "a ready router", 60)


if __name__ == "__main__":
    with Cluster() as running:
        running.start(Path(sys.argv[2]))
        globals()[sys.argv[1]](running)
