"""The rig for tests of faults: single nodes to start, signal and restart, and links to spoil.

    def test_something(nodes):
        router, worker = nodes.router(), nodes.worker()
        nodes.ready()
        with router.paused():
            ...

Each `Fleet` has a loopback address of its own, so tests that run side by side share no port.
"""

import contextlib
import http.client
import itertools
import json
import os
import queue
import random
import signal
import socket
import subprocess
import threading
import time
from dataclasses import dataclass, field
from urllib.parse import urlsplit

import pytest
from cluster import Node, binary, eventually, request
from engine import Engine


class Broken(AssertionError):
    """A promise was broken."""


def promise(holds, evidence=""):
    """The assertion of a test that is marked as a `known_bug`."""
    if not holds:
        raise Broken(evidence)


def known_bug(name):
    """Marks a test that must fail, and only at a `promise`. A fix takes the mark away."""
    return pytest.mark.xfail(reason=name, raises=Broken, strict=True)


def key(tenant):
    """The header of a tenant that `Fleet.list_tenants` has listed."""
    return {"authorization": f"Bearer sk-{tenant}-1"} if tenant else {}


def status_of(url):
    """None if nothing answers."""
    with contextlib.suppress(OSError, http.client.HTTPException):
        return request(url).status


def in_background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


@contextlib.contextmanager
def repeating(*sends):
    """Each is called again and again on a thread of its own."""
    over = threading.Event()

    def repeat(send):
        while not over.is_set():
            send()

    threads = [in_background(repeat, send) for send in sends]
    try:
        yield
    finally:
        over.set()
        for thread in threads:
            thread.join()


@dataclass
class Answer:
    """What a client saw of a request. Times are in seconds since it was sent."""

    status: int | None = None
    headers: dict = field(default_factory=dict)
    body: str = ""
    #: A stream's events, as (time, id, data), with the data of each but `[DONE]` parsed.
    events: list = field(default_factory=list)
    began: float | None = None
    ended: float | None = None

    @property
    def worker(self):
        return self.headers.get("x-quillpath-worker")

    @property
    def is_whole(self):
        if self.headers.get("content-type", "").startswith("text/event-stream"):
            return bool(self.events) and self.events[-1][2] == "[DONE]"
        return self.status == 200 and bool(self.body)

    @property
    def text(self):
        """The first choice's text, in OpenAI's completions or chats."""
        messages = [data for _, _, data in self.events if data != "[DONE]"]
        choices = (
            choice
            for message in (messages if self.events else [json.loads(self.body or "{}")])
            for choice in message.get("choices", [])[:1]
        )
        said = ((it.get("delta") or it.get("message") or {}, it) for it in choices)
        return "".join(part.get("content") or it.get("text") or "" for part, it in said)


def ask(
    router, prompt=None, tenant=None, *, path=None, headers=None, timeout=60, on_event=None, **body
):
    """Sends a completion, or a chat if there are `messages`. A broken connection raises nothing.

    `on_event` is given the answer so far, and hangs up by returning true.
    """
    path = path or ("/v1/chat/completions" if "messages" in body else "/v1/completions")
    data = json.dumps(body if prompt is None else {"prompt": prompt, **body}).encode()
    headers = {"content-type": "application/json", **key(tenant), **(headers or {})}
    answer, sent = Answer(), time.monotonic()
    link = http.client.HTTPConnection(urlsplit(router.url).netloc, timeout=timeout)
    with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
        link.request("POST", path, data, headers)
        response = link.getresponse()
        answer.status, answer.began = response.status, time.monotonic() - sent
        answer.headers = {name.lower(): value for name, value in response.getheaders()}
        if not answer.headers.get("content-type", "").startswith("text/event-stream"):
            answer.body = response.read().decode()
        event_id = None
        for line in map(bytes.decode, response):
            answer.body += line
            name, _, value = line.rstrip("\r\n").partition(": ")
            if name == "id":
                event_id = value
            elif name == "data":
                parsed = value if value == "[DONE]" else json.loads(value)
                answer.events.append((time.monotonic() - sent, event_id, parsed))
                if on_event and on_event(answer):
                    break
    answer.ended = time.monotonic() - sent
    return answer


@dataclass
class Process(Node):
    """A node that the test has started itself."""

    listen: str = ""
    log_file: str = ""
    process: subprocess.Popen | None = None
    #: A router that is told nothing else of its cluster is a `--founder`.
    founds: bool = True

    def start(self, *overriding, env=None):
        """Runs the node's `argv`, in which a later flag replaces an earlier one."""
        with open(self.log_file, "a") as log:
            argv = [*self.argv, *map(str, overriding)]
            environment = os.environ | (env or {})
            if self.role == "bridge":
                environment["XDG_STATE_HOME"] = self.log_file.removesuffix(".log")
            is_told = any(it.startswith(("--join", "--expect-model")) for it in argv)
            if self.role == "router" and self.founds and not is_told:
                environment["QUILLPATH_FOUNDER"] = "true"
            self.process = subprocess.Popen(argv, stdout=log, stderr=log, env=environment)
        self.pid = self.process.pid
        return self

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        return self.process.wait(60)

    def kill(self):
        self.stop(signal.SIGKILL)

    def restart(self, *overriding, how=signal.SIGTERM):
        self.stop(how)
        return self.start(*overriding).answers("/live")

    @contextlib.contextmanager
    def paused(self):
        self.process.send_signal(signal.SIGSTOP)
        try:
            # On a busy machine its threads can run on for a moment after the signal.
            with contextlib.suppress(ChildProcessError):
                os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    @property
    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def answers(self, path):
        """Waits until `path` of the admin API gives 200."""

        def does():
            assert self.is_running, f"{self.name} has exited: {self.log()}"
            return status_of(self.admin + path) == 200

        eventually(does, f"{path} of {self.name}", 60)
        return self

    def log(self):
        with open(self.log_file, errors="replace") as log:
            return log.read()


def metric(node, name):
    """The sum of the series whose name and labels begin with `quillpath_` and `name`."""
    lines = node.call("/metrics").text.splitlines()
    return sum(float(it.split()[-1]) for it in lines if it.startswith(f"quillpath_{name}"))


def credit(router, prompt, tenant="default", **fields):
    """The tokens of a prompt with which a router credits each node."""
    credited = {}
    for it in router.holders(tenant, prompt, **fields):
        blocks = it["to_block"] - it["from_block"]
        credited[it["node"]] = credited.get(it["node"], 0) + 16 * blocks
    return credited


class Proxy:
    """Stands before the `target` address. Bytes take `delay` seconds each way."""

    def __init__(self, address, target, delay=0):
        self.address, self.target, self.delay = address, target, delay
        self.flowing, self.sockets = threading.Event(), []
        self.flowing.set()
        self.listener = socket.create_server(pair(address), backlog=512)
        in_background(self.accept)

    @contextlib.contextmanager
    def cut(self):
        """Nothing passes meanwhile, and neither end is told."""
        self.flowing.clear()
        try:
            yield
        finally:
            self.flowing.set()

    def reset(self):
        """Closes the connections that are open."""
        closing, self.sockets = self.sockets, []
        for end in closing:
            shut(end)

    def close(self):
        shut(self.listener)
        self.reset()
        self.flowing.set()

    def accept(self):
        with self.listener, contextlib.suppress(OSError):
            while True:
                in_background(self.serve, self.listener.accept()[0])

    def serve(self, near):
        with near, contextlib.suppress(OSError), socket.create_connection(pair(self.target)) as far:
            self.sockets += [near, far]
            back = in_background(self.carry, far, near)
            self.carry(near, far)
            back.join()

    def carry(self, source, sink):
        under_way = queue.Queue(256)

        def deliver():
            while True:
                due, data = under_way.get()
                time.sleep(max(0, due - time.monotonic()))
                self.flowing.wait()
                if not data:
                    return shut(sink)
                with contextlib.suppress(OSError):
                    sink.sendall(data)

        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        delivery = in_background(deliver)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                under_way.put((time.monotonic() + self.delay, data))
        under_way.put((time.monotonic() + self.delay, b""))
        delivery.join()


def own_host():
    """A loopback address that no other test uses."""
    return "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in "abc")


def pair(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def shut(end):
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)


class Fleet(contextlib.ExitStack):
    """Starts nodes, each with the given flags after its usual ones, and ends them all at its exit.

    Workers, stores and bridges dial every router that was started before them, unless `--routers`
    is given. Routers join each other only by `--join`.
    """

    def __init__(self, folder):
        super().__init__()
        self.folder, self.nodes, self.tenants = folder, [], folder / "tenants.toml"
        self.host = own_host()
        self.ports = itertools.count(12_000, 8)
        self.block_secret = folder / "block.secret"
        self.block_secret.write_text("a secret that the workers of this test share")

    def __getitem__(self, name):
        return next(node for node in self.nodes if node.name == name)

    def of(self, role):
        return [node for node in self.nodes if node.role == role]

    def address(self):
        """A free address. The seven ports after it are free too, for an engine's ranks."""
        return f"{self.host}:{next(self.ports)}"

    def list_tenants(self, *names, **settings):
        """Writes the tenants file, which later routers read. Settings are lines of TOML by name."""
        entries = (dict.fromkeys(names, "") | settings).items()
        text = "".join(f'[tenants.{it}]\nkeys = ["sk-{it}-1"]\n{more}\n' for it, more in entries)
        draft = self.folder / "tenants.draft"
        draft.write_text(text)
        draft.replace(self.tenants)

    def router(self, *flags, **options):
        name, http = self.next_name("router"), self.address()
        usual = ["--http", http, "--data", self.folder / name, "--memo-mib", 64]
        usual += ["--request-log", self.folder / f"{name}.requests"]
        usual += ["--tenants", self.tenants] * self.tenants.exists()
        return self.node("router", usual, flags, url=f"http://{http}", **options)

    def worker(self, *flags, **options):
        usual = ["--profile", "light", "--block-secret-file", self.block_secret, "--test-hooks"]
        return self.node("worker", usual, flags, **options)

    def store(self, *flags, **options):
        data = self.folder / self.next_name("store")
        usual = ["--profile", "light", "--data", data, "--default-blocks", 200_000]
        return self.node("store", usual, flags, data=str(data), **options)

    def engine(self, kind=Engine, **settings):
        """Starts a scripted engine, which a `bridge` then joins to the routers."""
        engine = kind(self.address(), self.address(), self.address(), **settings)
        self.callback(engine.stop)
        return engine.start()

    def bridge(self, engine, *flags, **options):
        return self.node("bridge", engine.bridge_flags(), flags, **options)

    def proxy(self, target, delay=0):
        return self.enter_context(contextlib.closing(Proxy(self.address(), target, delay)))

    def next_name(self, role):
        return f"{role}-{len(self.of(role))}"

    def node(self, role, usual, flags, *, listen=None, program=None, env=None, **fields):
        name, admin, listen = self.next_name(role), self.address(), listen or self.address()
        argv = [program or binary(), role, "--name", name, "--admin", admin, "--listen", listen]
        if role != "router" and "--routers" not in flags:
            argv += ["--routers", ",".join(router.listen for router in self.of("router"))]
        argv = [*map(str, [*argv, *usual, *flags])]
        log_file = str(self.folder / f"{name}.log")
        node = Process(role, name, 0, argv, f"http://{admin}", **fields)
        node.listen, node.log_file = listen, log_file
        self.nodes.append(node.start(env=env))
        self.callback(node.kill)
        return node

    def ready(self):
        """Waits until every running node is ready, and every router has each of them alive."""
        running = [node.answers("/ready") for node in self.nodes if node.is_running]
        wanted = {node.name for node in running if node.role != "router"}
        for router in (node for node in running if node.role == "router"):
            eventually(lambda it=router: wanted <= live_at(it), f"all to be live at {router.name}")

    def logged(self, router):
        """The lines of a router's request log."""
        lines = (self.folder / f"{router.name}.requests").read_text().splitlines(keepends=True)
        return [json.loads(line) for line in lines if line.endswith("\n")]


def live_at(router):
    """The nodes that a router calls live. The ranks of a bridge count as the bridge."""
    nodes = router.call("/status").json()["nodes"]
    return {it["name"].split(".")[0] for it in nodes if it["state"] == "live"}
