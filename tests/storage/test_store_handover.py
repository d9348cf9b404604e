"""A store that leaves, or meets a folder that it cannot read yet, loses no block in silence."""

import contextlib
import json
import time
from pathlib import Path

import pytest
from clients import KEYS, prompt_of, quillpath
from cluster import eventually, up
from fleet import Proxy, ask, credit, in_background, metric, promise
from releases.record import ENGINE_PROMPT, add_engine, ask_engine
from tenancy import forget, purge

pytestmark = pytest.mark.patient

TOKENS = 16 * 64 * 8


def start(nodes, stores, *flags):
    router, _ = nodes.router(), nodes.worker("--speed", 100)
    started = [nodes.store(*flags) for _ in range(stores)]
    nodes.ready()
    return router, started


def blocks(stores, prompts):
    """The blocks of these prompts that some store has."""

    def of(prompt):
        ranges = (it for store in stores for it in store.holders("default", prompt))
        return {block for it in ranges for block in range(it["from_block"], it["to_block"])}

    return sum(len(of(prompt)) for prompt in prompts)


def save(router, stores, count):
    """Returns prompts, the last of which the stores held whole."""
    prompts = [prompt_of(f"{len(stores)} {count} {n}", TOKENS) for n in range(count)]
    for prompt in prompts:
        assert ask(router, prompt, max_tokens=1).status == 200
        eventually(lambda it=prompt: blocks(stores, [it]) == TOKENS // 16, "the save")
    return prompts


def test_a_store_that_leaves_waits_for_one_that_has_stalled(nodes):
    router, (leaver, other) = start(nodes, 2)
    prompts = save(router, [leaver, other], 4)
    with other.paused():
        leaver.process.terminate()
        eventually(lambda: "has stalled" in leaver.log() or not leaver.is_running, "a failed offer")
    assert leaver.process.wait(30) == 0
    assert blocks([other], prompts) == 4 * TOKENS // 16


def test_a_store_that_runs_out_of_time_with_blocks_left_fails(nodes):
    router, (leaver,) = start(nodes, 1, "--handover-s", 1)
    prompts, other = save(router, [leaver], 4), nodes.store()
    eventually(lambda: metric(leaver, "store_handed_over_blocks_total"), "the other's share")
    with other.paused():
        assert leaver.stop() == 1 and "blocks were not copied" in leaver.log()
    leaver.start("--handover-s", 50)
    nodes.ready()
    assert blocks([leaver, other], prompts) == 4 * TOKENS // 16 and leaver.stop() == 0


def test_a_worker_that_has_just_started_stops_using_a_store_that_leaves(nodes):
    router, (leaver, other) = start(nodes, 2)
    prompts = save(router, [leaver, other], 4)
    nodes["worker-0"].restart()
    nodes.ready()
    leaver.stop()
    for prompt in prompts:
        sources = ask(router, prompt, max_tokens=1).headers["x-quillpath-tokens"]
        assert int(sources.split("computed=")[1]) <= TOKENS // 4, sources
    save(router, [other], 3)


def test_a_store_that_has_gone_and_is_still_listed_costs_no_hit(nodes):
    """So it is for a moment after its exit, if a router has not heard it withdraw."""
    router, (leaver, other) = start(nodes, 2)
    prompts = save(router, [leaver, other], 4)
    leaver.restart("--advertise", nodes.address())
    # It is slow, so that the stores win their race against it even on a busy machine.
    nodes["worker-0"].restart("--speed", 0.5)
    nodes.ready()
    for prompt in prompts:
        sources = ask(router, prompt, max_tokens=1).headers["x-quillpath-tokens"]
        assert int(sources.split("computed=")[1]) < 1024, sources


def test_a_replacement_takes_what_full_stores_have_no_room_for(nodes):
    router, stores = start(nodes, 3, "--store-blocks", 2_048)
    prompts = save(router, stores, 24)
    before = blocks(stores, prompts)
    new = nodes.store("--store-blocks", 2_048).answers("/ready")
    stores[0].stop()
    eventually(lambda: blocks([*stores[1:], new], prompts) == before, "every block", 5)


def test_a_store_that_leaves_full_ones_says_how_many_blocks_were_left(nodes):
    router, stores = start(nodes, 2, "--store-blocks", 2_048)
    prompts = save(router, stores, 16)
    before = blocks(stores, prompts)
    assert stores[0].stop() == 1 and "the other stores are full" in stores[0].log()
    left = before - blocks(stores[1:], prompts)
    assert left > 0 and f" {left} blocks were not copied" in stores[0].log()


def test_a_store_that_exits_with_0_has_handed_everything_over(nodes):
    router, stores = start(nodes, 2, "--store-blocks", 2_048)
    prompts = save(router, stores, 16)
    before = blocks(stores, prompts)
    promise(stores[0].stop() != 0 or blocks(stores[1:], prompts) == before)


def test_a_store_whose_heir_has_died_does_not_exit_with_0(nodes):
    router, (leaver, other) = start(nodes, 2)
    save(router, [leaver, other], 4)
    other.kill()
    eventually(lambda: not credit(router, prompt_of("2 4 0", TOKENS)).get(other.name), "the loss")
    assert leaver.stop() == 1 and "blocks were not copied" in leaver.log()
    # Now only the ledger tells it that there is another.
    assert leaver.start().answers("/ready").stop() == 1
    assert forget(router, other.name) == 0 and leaver.start().answers("/ready").stop() == 0


def test_a_store_retires_only_once_others_have_all_of_its_blocks_on_disk(nodes):
    router, (leaver, other) = start(nodes, 2, "--store-blocks", 2_048)
    prompts = save(router, [leaver, other], 16)
    refused = quillpath("node", "retire", leaver.admin)
    assert refused.returncode == 1 and "the other stores are full" in refused.stderr
    written = metric(leaver, "store_written_blocks_total")
    prompts += save(router, [leaver, other], 3)
    assert metric(leaver, "store_written_blocks_total") > written
    before = blocks([leaver], prompts)
    new = nodes.store().answers("/ready")
    other.kill()
    eventually(lambda: quillpath("node", "retire", leaver.admin).returncode == 0, "the new list")
    new.kill()
    assert leaver.stop() == 0 and blocks([new.start().answers("/ready")], prompts) >= before


def test_a_store_that_leaves_waits_for_a_listed_one_that_refuses_connections(nodes):
    router, (leaver,) = start(nodes, 1)
    prompts, address = save(router, [leaver], 4), nodes.address()
    other = nodes.store("--advertise", address)
    nodes.ready()
    # A router sends its list of stores before this, on the same link.
    assert purge(router, "nobody", "--unlisted").returncode == 0
    leaver.process.terminate()
    eventually(lambda: "is out of reach" in leaver.log() or not leaver.is_running, "a failed offer")
    with contextlib.closing(Proxy(address, other.listen)):
        assert leaver.process.wait(30) == 0
    assert blocks([other], prompts) == 4 * TOKENS // 16


def test_a_store_whose_engine_blocks_are_away_loses_their_credit_and_says_so(nodes):
    def is_credited():
        return store.name in credit(router, ENGINE_PROMPT, "acme", model="small")

    def is_reported():
        return "blocks-v3" in str(router.call("/status").json()["health"])

    nodes.list_tenants("acme")
    router, store, _ = nodes.router(), nodes.store(), nodes.worker("--speed", 100)
    add_engine(nodes), ask_engine(router, KEYS["acme"])
    assert ask(router, prompt := prompt_of(1, TOKENS), "acme", model="stand-in").status == 200
    eventually(is_credited, "the save")
    disk, aside = Path(store.data, "blocks-v3"), nodes.folder / "aside"
    disk.rename(aside)
    eventually(lambda: is_reported() and not is_credited(), "the absence")
    eventually(lambda: store.name in credit(router, prompt, "acme", model="stand-in"), "the rest")
    aside.rename(disk)
    eventually(lambda: is_credited() and not is_reported(), "the return")
    disk.rename(aside)
    eventually(is_reported, "the second absence")
    nodes.store(), nodes.ready()
    assert store.stop() == 1 and "its blocks-v3 is away" in store.log()


def test_up_gives_a_store_the_time_that_its_flag_asks_for(nodes):
    flags = ["--workers", 1, "--profile", "light", "--speed", 100, "--store-arg=--handover-s=120"]
    with contextlib.ExitStack() as running:
        cluster = running.enter_context(up(*flags))
        router, manifest = cluster.routers[0], (cluster.folder / "cluster.json").read_text()
        prompts = save(router, cluster.stores, 1)
        joining = ["--routers", json.loads(manifest)["nodes"][0]["address"], "--name", "other"]
        joining += ["--cluster-id", (cluster.folder / "cluster.id").read_text().strip()]
        other = nodes.store(*joining, "--cluster-secret-file", cluster.folder / "cluster.secret")
        other.answers("/ready")
        with other.paused():
            stopping = in_background(running.pop_all().close)
            # Longer than a store with the default flag is given.
            stopping.join(34)
        stopping.join()
        assert metric(other, "store_blocks") == len(prompts) * TOKENS // 16


def test_a_store_waits_for_a_ledger_that_it_cannot_read_yet(nodes):
    router, (store,) = start(nodes, 1)
    prompts, ledger = save(router, [store], 1), Path(store.data, "ledger.json")
    store.stop()
    ledger.unlink(missing_ok=True)
    ledger.mkdir()
    store.start()
    eventually(lambda: "cannot read" in store.log(), "the failure")
    ledger.rmdir()
    assert blocks([store.answers("/ready")], prompts) == TOKENS // 16


def test_a_store_that_takes_files_back_returns_to_its_size(nodes):
    router, (store,) = start(nodes, 1, "--store-blocks", 2_048)
    save(router, [store], 4)
    store.stop()
    away = {path: path.with_name("away-" + path.name) for path in Path(store.data).glob("*.heads")}
    for path, aside in away.items():
        path.rename(aside)
    store.start()
    nodes.ready()
    # A store looks at its size once the list of stores has stood for three seconds.
    time.sleep(4)
    save(router, [store], 5)
    for path, aside in away.items():
        aside.rename(path)
    eventually(lambda: metric(store, "store_evicted_blocks_total") >= 2_560, "the eviction")
    assert metric(store, "store_blocks") == 2_048


def test_a_worker_with_another_block_secret_spoils_no_stored_block(nodes):
    router, stores = start(nodes, 1)
    sound = [*nodes.of("worker"), nodes.worker("--speed", 100)]
    nodes.ready()
    prompts = save(router, stores, 12)
    (nodes.folder / "other.secret").write_text("a secret that no other worker has been given")
    odd = nodes.worker("--speed", 100, "--block-secret-file", nodes.folder / "other.secret")
    nodes.ready()

    def odd_one_answers():
        for worker in sound:
            worker.call("/reset_prefix_cache", {})
        return odd.name in {ask(router, it, max_tokens=1).worker for it in prompts}

    eventually(odd_one_answers, "work for the odd worker")
    odd.stop()
    assert not metric(stores[0], "store_replaced_blocks_total")


def test_a_lone_worker_with_another_block_secret_spoils_no_stored_block(nodes):
    router, [store] = start(nodes, 1)
    prompts = save(router, [store], 4)
    (nodes.folder / "other.secret").write_text("a secret that no other worker has been given")
    nodes["worker-0"].restart("--block-secret-file", nodes.folder / "other.secret")
    nodes.ready()
    for prompt in prompts:
        assert ask(router, prompt, max_tokens=1).status == 200
    # A store takes writes in order, so those before this one have arrived too.
    save(router, [store], 1)
    promise(not metric(store, "store_replaced_blocks_total"))


def test_workers_find_their_own_stored_blocks_after_each_change_of_the_block_secret(nodes):
    router, stores = start(nodes, 2)
    worker, other = nodes["worker-0"], nodes.folder / "other.secret"
    other.write_text("a secret that no other worker has been given")
    prompts = save(router, stores, 3)
    prompts.append(prompts[0][: TOKENS - 500] + prompt_of("branch", 300))

    def computed_with(secret):
        # It finishes its writes first.
        worker.restart("--block-secret-file", secret)
        nodes.ready()
        eventually(lambda: {it.name for it in stores} & set(credit(router, prompts[0])), "credit")
        sources = (ask(router, it, max_tokens=1).headers["x-quillpath-tokens"] for it in prompts)
        return sum(int(it.rpartition("computed=")[2]) for it in sources)

    computed_with(nodes.block_secret)
    assert computed_with(other) >= 3 * TOKENS
    for secret in (nodes.block_secret, other):
        assert computed_with(secret) <= 64
    # What was kept apart survives a move to another store.
    stores.pop().stop()
    assert computed_with(other) <= 64
    assert computed_with(nodes.block_secret) <= 64
