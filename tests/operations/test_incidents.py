"""Real incidents, as `/status` and `quillpath status` report them. test_page.py has the browser."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import KEYS, bearer, complete, prompt_of, quillpath
from cluster import ROOT, eventually, request, up
from test_bridge import Fleet

LIGHT = ["--profile", "light", "--stores", 0]


def status(router):
    return router.call("/status").json()


def states(router):
    report = status(router)
    nodes = [*report["cluster"]["routers"], *report["nodes"], *report["gone"]]
    return {node["name"]: node["state"] for node in nodes}


def await_states(router, **expected):
    expected = {name.replace("_", "-"): state for name, state in expected.items()}
    eventually(lambda: expected.items() <= states(router).items(), f"the states {expected}")


def test_lost_nodes_stay_listed_and_stopped_ones_are_no_problem():
    with up("--profile", "light", "--routers", 3, "--workers", 3, "--stores", 2) as cluster:
        router = cluster["router-0"]
        await_states(router, router_1="live", router_2="live", worker_0="live", store_0="live")
        for name in ["router-1", "worker-0", "store-0"]:
            os.kill(cluster[name].pid, signal.SIGTERM)
        await_states(router, router_1="left", worker_0="left", store_0="left")
        assert status(router)["health"] == {"level": "healthy", "problems": []}

        before = time.time()
        os.kill(cluster["router-2"].pid, signal.SIGKILL)
        os.kill(cluster["worker-1"].pid, signal.SIGSTOP)
        await_states(router, router_2="lost", worker_1="lost")
        os.kill(cluster["worker-1"].pid, signal.SIGKILL)
        frozen = next(node for node in status(router)["gone"] if node["name"] == "worker-1")
        assert before - 1 <= frozen["since"] <= time.time() - 5
        asked = quillpath("status", "--admin", router.admin)
        assert asked.returncode == 0 and asked.stdout.startswith("DEGRADED")
        assert "1 router is lost: router-2." in asked.stdout

        os.kill(cluster["worker-2"].pid, signal.SIGKILL)
        await_states(router, worker_2="lost")
        asked = quillpath("status", "--admin", router.admin)
        assert asked.returncode == 1 and "No worker takes requests." in asked.stdout
        assert "2 workers are lost: worker-1, worker-2." in asked.stdout


def kill(node):
    os.kill(node.pid, signal.SIGKILL)
    eventually(lambda: not Path(f"/proc/{node.pid}").exists(), f"{node.name} to end")


@contextlib.contextmanager
def started_again(node):
    with subprocess.Popen(node.argv) as process:
        try:
            yield
        finally:
            process.kill()


def test_a_restarted_router_learns_of_the_nodes_that_were_lost_before():
    with up(*LIGHT, "--routers", 3, "--workers", 2) as cluster:
        witness, restarted = cluster["router-0"], cluster["router-1"]
        await_states(witness, router_2="live", worker_1="live")
        for name in ["router-2", "worker-1", "router-1"]:
            kill(cluster[name])
        await_states(witness, router_2="lost", worker_1="lost")
        problems = ["1 router is lost: router-2.", "1 worker is lost: worker-1."]

        def agrees():
            with contextlib.suppress(ConnectionError):
                return status(restarted)["health"] == {"level": "degraded", "problems": problems}

        with started_again(restarted):
            eventually(agrees, "the restarted router to agree")
            assert status(restarted)["gone"] == status(witness)["gone"]
            assert " of 2 workers live" in quillpath("status", "--admin", restarted.admin).stdout


def test_a_store_that_crashed_is_blamed_for_its_misses_after_it_is_back():
    with up("--profile", "light", "--workers", 1, "--stores", 1, tenants=KEYS) as cluster:
        router, worker, store = cluster.routers[0], cluster.workers[0], cluster.stores[0]
        prompt = prompt_of("crashed store", 4096)

        def causes():
            return status(router)["traffic"]["since_start"]["computed_tokens"]

        await_states(router, store_0="live")
        assert complete(router, prompt).status == 200
        eventually(lambda: causes()["never_seen"] == 4096, "the first request to be counted")
        # A write that is still under way would be made again when the store is back.
        whole = {"node": store.name, "tier": "store", "from_block": 0, "to_block": 256}
        eventually(lambda: whole in router.holders("acme", prompt), "the store to have it")
        kill(store)
        await_states(router, store_0="lost")
        worker.call("/reset_prefix_cache", {})
        shutil.rmtree(store.data)
        with started_again(store):
            await_states(router, store_0="live")
            eventually(lambda: not router.holders("acme", prompt), "credit to end")
            assert complete(router, prompt).status == 200
            eventually(lambda: sum(causes().values()) == 8192, "the second request to be counted")
            assert causes()["lost_with_node"] == 4096


def test_a_key_finds_its_tenants_cache_without_a_tenants_file():
    with up(*LIGHT, "--workers", 1) as cluster:
        router, prompt = cluster.routers[0], prompt_of("keyed", 160)
        assert complete(router, prompt).status == 200
        eventually(lambda: router.holders(KEYS["acme"], prompt), "credit by the key")
        name = router.call("/explain", {"tenant": KEYS["acme"], "prompt": prompt}).json()["tenant"]
        assert name != KEYS["acme"]
        eventually(lambda: router.holders(name, prompt), "credit by the name")
        assert not router.holders("default", prompt)


def test_one_router_explains_the_misses_of_prompts_that_another_served():
    with up(*LIGHT, "--routers", 2, "--workers", 2, tenants=KEYS) as cluster:
        first, second = cluster.routers
        prompt = prompt_of("misses", 4096)

        def causes(router):
            return status(router)["traffic"]["since_start"]["computed_tokens"]

        def send(router, other, cause, requests):
            worker = complete(router, prompt).headers["x-quillpath-worker"]
            eventually(lambda: causes(router)[cause] == 4096, cause)
            # The tenants' counts travel with the news of the chunks.
            eventually(
                lambda: (
                    sum(t["prompt_tokens"]["computed"] for t in status(other)["cluster"]["tenants"])
                    == 4096 * requests
                ),
                "the other router to hear",
            )
            return cluster[worker]

        worker = send(first, second, "never_seen", 1)
        worker.call("/reset_prefix_cache", {})
        eventually(lambda: not second.holders("acme", prompt), "credit to end")
        worker = send(second, first, "evicted", 2)
        os.kill(worker.pid, signal.SIGKILL)
        await_states(first, **{worker.name: "lost"})
        send(first, second, "lost_with_node", 3)


def test_a_flood_shows_in_the_verdict_the_tenants_and_what_a_prompt_would_meet():
    with (
        ThreadPoolExecutor(8) as pool,
        up(*LIGHT, "--workers", 1, "--speed", 0.01, tenants=KEYS) as cluster,
    ):
        router = cluster.routers[0]
        assert complete(router, [1, 2, 3], "globex").status == 200

        def is_seen():
            # Each takes 4 s of the worker, so most are refused.
            prompts = [prompt_of(time.time() + number, 600) for number in range(8)]
            [pool.submit(complete, router, prompt) for prompt in prompts]
            report = status(router)
            question = {"tenant": "acme", "prompt": prompt_of("more", 600)}
            return (
                report["health"]["level"] == "outage"
                and report["cluster"]["held"] == report["cluster"]["routers"][0]["held"] > 0
                and report["cluster"]["tenants"][0]["name"] == "acme"
                and report["cluster"]["models"][0]["saturation"] > 1
                and "too busy" in (router.call("/explain", question).json()["refusal"] or "")
            )

        eventually(is_seen, "the flood to show", 60)
        pool.shutdown(wait=False, cancel_futures=True)


class OddlyRendering(Fleet):
    """Unlike the router's, its engines' template opens with the number of messages."""

    def spawn(self, *argv):
        if argv[1] != "engine":
            return super().spawn(*argv)
        folder = self.folder / "vocabulary"
        if not folder.exists():
            template = shutil.copytree(ROOT / "crates/prompt/vocabulary", folder)
            template /= "chat_template.jinja"
            template.write_text("{{ messages | length }}" + template.read_text())
        return super().spawn(*argv, f"--tokenizer={folder}")


def test_engines_that_render_differently_or_die_are_shown_by_model(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        fleet = OddlyRendering(tmp_path_factory.mktemp("i"), stack)
        router = fleet.router
        messages = [{"role": "user", "content": " ".join(map(str, range(2000)))}]

        def is_blamed():
            messages.extend({"role": role, "content": "more"} for role in ("assistant", "user"))
            body = {"model": "other", "messages": messages, "max_tokens": 1}
            assert request(f"{router.url}/v1/chat/completions", body, bearer()).status == 200
            models = {model["name"]: model for model in status(router)["cluster"]["models"]}
            assert not any(models["stand-in"]["computed_tokens"].values())
            causes = models["other"]["computed_tokens"]
            return causes["rendered_differently"] > sum(causes.values()) / 2

        eventually(is_blamed, "the template to be blamed")
        # These were not streamed, so they showed no first token.
        assert status(router)["traffic"]["since_start"]["first_token_seconds"] is None

        fleet.engines["c"].kill()
        await_states(router, a="live", b="live", c="down")
        asked = quillpath("status", "--admin", router.admin)
        assert asked.returncode == 1 and "No worker serves other." in asked.stdout
        bridge = fleet.bridges["c"]
        eventually(lambda: "bridge_engine_up 0" in bridge.call("/metrics").text, "the gauge")
