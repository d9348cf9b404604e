"""The rig for tests of cells: a `Fleet` for each, and a proxy on every link between two."""

import contextlib
import itertools

from clients import expected, prompt_of
from cluster import eventually
from fleet import Fleet, ask


class World(contextlib.ExitStack):
    def __init__(self, folder):
        super().__init__()
        self.folder, self.cells, self.proxies = folder, {}, {}

    def __getitem__(self, name):
        """A cell's first router."""
        return self.cells[name]["router-0"]

    def fleet(self, name, **limits):
        (self.folder / name).mkdir()
        fleet = self.cells[name] = self.enter_context(Fleet(self.folder / name))
        fleet.list_tenants("acme", "globex", **limits)
        return fleet

    def start(self, names, *, routers=1, worker=(), regions=None, delay=0, limits=None):
        """Starts cells of one worker each. `worker` is its flags, or `None` for no worker."""
        fleets = {name: self.fleet(name, **limits or {}) for name in names}
        listens = {name: [fleets[name].address() for _ in range(routers)] for name in names}
        for source, sink in itertools.permutations(names, 2):
            self.proxies[source, sink] = [fleets[sink].proxy(it, delay) for it in listens[sink]]
        for name, fleet in fleets.items():
            peers = [it.address for to in names if to != name for it in self.proxies[name, to]]
            flags = ["--cell", name, "--cell-peers", ",".join(peers)]
            flags += ["--region", regions[name]] if regions else []
            for listen in listens[name]:
                fleet.router(*flags, listen=listen)
            if worker is not None:
                fleet.worker(*worker)
        if worker is not None:
            self.ready()

    def routers(self):
        return [it for fleet in self.cells.values() for it in fleet.of("router") if it.is_running]

    def ready(self):
        for fleet in self.cells.values():
            fleet.ready()
        for router in self.routers():
            sees(router, **dict.fromkeys(self.cells, "live"))

    @contextlib.contextmanager
    def cut(self, *pairs):
        """For "ab", nothing passes on the links that the routers of a have dialled to b."""
        with contextlib.ExitStack() as cuts:
            for source, sink in pairs:
                for proxy in self.proxies[source, sink]:
                    cuts.enter_context(proxy.cut())
            yield

    def isolated(self, name):
        return self.cut(*(pair for pair in self.proxies if name in pair))

    def kill(self, name):
        for node in self.cells[name].nodes:
            node.kill()

    def logged(self):
        """Every cell's lines of its request logs."""
        fleets = self.cells.items()
        return {name: [x for r in it.of("router") for x in it.logged(r)] for name, it in fleets}


def cells_at(router):
    return {it["name"]: it for it in router.call("/status").json()["cells"]}


def sees(router, **states):
    def does():
        return states.items() <= {(name, it["state"]) for name, it in cells_at(router).items()}

    eventually(does, f"{states} at {router.log_file}")


def cell_of(answer):
    return answer.headers.get("x-quillpath-cell")


def answered(router, prompt, tenant="acme", **fields):
    """Asks for two tokens, which must be the right ones."""
    answer = ask(router, prompt, tenant, max_tokens=2, **fields)
    assert answer.text == expected(prompt, 2, tenant), answer
    return answer


def prompt_at(router, cell, tenant="acme", tokens=200):
    """A prompt whose home is `cell`."""
    prompts = (prompt_of(seed, tokens) for seed in range(200))
    return next(it for it in prompts if cell_of(answered(router, it, tenant)) == cell)
