"""What a store keeps and erases when its files, its disk or its fellows change under it."""

import shutil
import time
from pathlib import Path

import pytest
import reference_model
from clients import expected, prompt_of
from cluster import eventually
from fleet import ask, credit, metric, promise
from tenancy import purge

TOKENS = 8_192


def on_disk(store, tenant, prompts):
    """How many of these prompts' first blocks can be read from the store's files."""
    files = b"".join(it.read_bytes() for it in Path(store.data).glob("*.records"))
    root = reference_model.root("stand-in", tenant, "")
    return sum(reference_model.block(root, it[:16], 1, 64) in files for it in prompts)


def held(stores, tenant, prompt):
    ranges = (it for store in stores for it in store.holders(tenant, prompt))
    return len({block for it in ranges for block in range(it["from_block"], it["to_block"])})


def save(router, stores, tenant, prompt):
    assert ask(router, prompt, tenant, max_tokens=1).status == 200
    whole = len(prompt) // 16
    eventually(lambda: held(stores, tenant or "default", prompt) == whole, "the save")


@pytest.mark.parametrize("deleted", ["*", "heads"])
def test_a_segment_that_was_deleted_does_not_keep_the_others_from_being_erased(nodes, deleted):
    """A purge overwrites the tenant's blocks on disk, and an absent segment holds up no purge."""
    nodes.list_tenants("acme", "globex")
    router, _ = nodes.router(), nodes.worker("--speed", 100)
    store = nodes.store("--store-blocks", 20_000)
    nodes.ready()
    prompts = [prompt_of(number, TOKENS) for number in range(20)]
    for number, prompt in enumerate(prompts):
        save(router, [store], ["acme", "globex"][number % 2], prompt)
    eventually(lambda: on_disk(store, "acme", prompts) == 10, "the writes")
    for file in Path(store.data).glob(f"blocks-v2-00000000.{deleted}"):
        file.unlink()
    purged, left = purge(router, "acme"), on_disk(store, "acme", prompts)
    promise(not left and purged.returncode == 0, f"{left} prompts are left: {purged.stderr}")
    store.restart()
    assert all(held([store], "globex", it) == TOKENS // 16 for it in prompts[1::2])


@pytest.mark.patient
def test_the_blocks_of_a_replaced_store_are_not_the_first_to_be_evicted(nodes):
    """Adding a replacement first keeps a removed store's blocks, and a tenant keeps its share."""
    nodes.list_tenants("quiet", "flood")
    router, worker = nodes.router(), nodes.worker("--speed", 10)
    old, staying = (nodes.store("--store-blocks", 8_000) for _ in range(2))
    nodes.ready()
    prompts = [prompt_of(number, TOKENS) for number in range(14)]
    for prompt in prompts:
        save(router, [old, staying], "quiet", prompt)
    stores = [old, staying, nodes.store("--store-blocks", 8_000).answers("/ready")]
    eventually(lambda: all("moved runs" in it.log() for it in stores[:2]), "the moves")
    stores.pop(0).stop()
    assert sum(held(stores, "quiet", it) for it in prompts) == 14 * TOKENS // 16
    before = [sum(held([store], "quiet", it) for it in prompts) for store in stores]
    for prompt in prompts:
        worker.call("/reset_prefix_cache", {})
        eventually(lambda it=prompt: worker.name not in credit(router, it, "quiet"), "the reset")
        assert "store=0" not in ask(router, prompt, "quiet").headers["x-quillpath-tokens"]
    for number in range(40):
        assert ask(router, prompt_of(f"flood {number}", TOKENS), "flood").status == 200
    assert all(metric(it, "store_evicted_blocks_total") for it in stores)
    after = [sum(held([store], "quiet", it) for it in prompts) for store in stores]
    # Chunks are placed by chance, so one store may have got more than the tenant's share of it.
    share = 8_000 // 2 // 64 * 64
    is_kept = all(left >= min(had, share) for had, left in zip(before, after, strict=True))
    promise(is_kept, f"{after} of {before} blocks are left")


@pytest.mark.patient
def test_damaged_records_give_no_wrong_answer_and_are_dropped_when_they_are_read(nodes):
    """A disk cannot be read whole every five seconds, so until then they are credited."""
    router, store, worker = nodes.router(), nodes.store(), nodes.worker("--speed", 100)
    nodes.ready()
    prompt = prompt_of(1, TOKENS)
    save(router, [store], None, prompt)
    store.restart()
    worker.restart("--speed", 1)
    nodes.ready()
    eventually(lambda: credit(router, prompt) == {store.name: TOKENS}, "credit after the restart")
    [file] = Path(store.data).glob("*.records")
    with file.open("r+b") as records:
        records.write(bytes(file.stat().st_size))
    answer = ask(router, prompt)
    assert answer.text == expected(prompt, tenant="default")
    assert f"computed={TOKENS}" in answer.headers["x-quillpath-tokens"]
    assert metric(store, "store_damaged_runs_total") >= TOKENS // 1024
    assert not metric(worker, "worker_failed_checks_total")


def test_a_purge_erases_records_that_were_copied_back_under_a_running_store(nodes):
    nodes.list_tenants("acme", "globex")
    router, store, _ = nodes.router(), nodes.store(), nodes.worker("--speed", 100)
    nodes.ready()
    prompts = [prompt_of(number, TOKENS) for number in range(4)]
    for number, prompt in enumerate(prompts):
        save(router, [store], ["acme", "globex"][number % 2], prompt)
    eventually(lambda: on_disk(store, "globex", prompts) == 2, "the writes")
    store.restart()
    nodes.ready()
    backup = shutil.copytree(store.data, nodes.folder / "backup")
    assert purge(router, "acme").returncode == 0 and not on_disk(store, "acme", prompts)
    with store.paused():
        for file in backup.glob("blocks-v2-*"):
            shutil.copy(file, Path(store.data) / file.name)
    assert on_disk(store, "acme", prompts) == 2
    assert purge(router, "acme").returncode == 0 and not on_disk(store, "acme", prompts)
    assert on_disk(store, "globex", prompts) == 2
    assert all(16 * held([store], "globex", it) == TOKENS for it in prompts[1::2])


def test_a_store_that_workers_cannot_reach_is_reported_until_they_can(nodes):
    router, _, listen = nodes.router(), nodes.worker(), nodes.address()
    proxy = nodes.proxy(listen)

    def has_health(level):
        return lambda: router.call("/status").json()["health"]["level"] == level

    with proxy.cut():
        nodes.store("--advertise", proxy.address, listen=listen)
        nodes.ready()
        eventually(has_health("degraded"), "a report with no traffic", 30)
        problems = router.call("/status").json()["health"]["problems"]
        assert problems == ["1 store is out of some workers' reach: store-0."]
    eventually(has_health("healthy"), "the recovery", 30)
    proxy.close()
    assert ask(router, prompt_of(1, TOKENS), max_tokens=1).status == 200
    eventually(has_health("degraded"), "a report after a failed save", 30)


def await_report(router):
    def problems():
        return router.call("/status").json()["health"]["problems"]

    report = ["1 store is out of some workers' reach: store-0."]
    eventually(lambda: problems() == report, "the report", 40)


@pytest.mark.parametrize("role", ["worker", "router"])
def test_a_store_that_advertises_another_nodes_address_is_reported(nodes, role):
    router, _ = nodes.router(), nodes.worker()
    nodes.store("--advertise", nodes[f"{role}-0"].listen)
    nodes.ready()
    await_report(router)


def test_a_store_that_advertises_another_stores_address_is_reported(nodes):
    router, _, listen = nodes.router(), nodes.worker(), nodes.address()
    nodes.store("--advertise", nodes.proxy(listen).address)
    nodes.store(listen=listen)
    nodes.ready()
    await_report(router)


def test_a_store_that_holds_up_purges_is_reported_until_it_is_repaired(nodes):
    router, _, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    half_a_segment = Path(store.data, "blocks-v2-00000007.records")
    half_a_segment.write_bytes(b"records")
    assert purge(router, "default").returncode == 1

    def has_problems(*problems):
        return lambda: router.call("/status").json()["health"]["problems"] == list(problems)

    eventually(has_problems("1 store is holding up purges: store-0."), "the report", 40)
    half_a_segment.unlink()
    eventually(has_problems(), "the recovery", 40)


def test_a_store_whose_open_links_go_silent_is_reported(nodes):
    router, _, listen = nodes.router(), nodes.worker("--speed", 100), nodes.address()
    proxy = nodes.proxy(listen)
    store = nodes.store("--advertise", proxy.address, listen=listen)
    nodes.ready()
    save(router, [store], None, prompt_of(1, TOKENS))
    # The worker's first look at a new store comes within a second.
    time.sleep(3)
    with proxy.cut():
        assert ask(router, prompt_of(2, TOKENS), max_tokens=1).status == 200
        await_report(router)


def test_a_store_that_has_left_the_lists_is_still_waited_for_by_a_purge(nodes):
    nodes.list_tenants("acme")
    router, leaver, _ = nodes.router(), nodes.store(), nodes.worker("--speed", 100)
    nodes.ready()
    prompts = [prompt_of(1, TOKENS)]
    save(router, [leaver], "acme", prompts[0])
    eventually(lambda: on_disk(leaver, "acme", prompts), "the write")
    nodes.store()
    nodes.ready()
    leaver.process.terminate()
    eventually(lambda: "serving for a moment" in leaver.log(), "the handover")
    with leaver.paused():
        assert purge(router, "acme").returncode == 1 or not leaver.is_running
    assert leaver.process.wait(30) == 0
