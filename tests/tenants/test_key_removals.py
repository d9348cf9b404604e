"""A removal or a purge that exits with 0 has reached what its operator meant."""

import random
import shutil
import subprocess

import pytest
from clients import prompt_of, quillpath
from cluster import binary, eventually
from fleet import metric
from tenancy import cached, change, in_term, list_keys, purge, show, swap, takes, tenant, with_id

pytestmark = pytest.mark.patient

PROMPT = prompt_of("removal", 256)


def serve(nodes):
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    return router


def with_a_copy(nodes):
    """Two routers, of which the second has a file of its own."""
    list_keys(nodes, acme=["sk-old", "sk-too"], other=["o"])
    copy = shutil.copy(nodes.tenants, nodes.folder / "copy.toml")
    lagging = nodes.router("--tenants", copy)
    return serve(nodes), lagging


@pytest.mark.parametrize("asked", [0, 1])
def test_a_removal_bars_the_keys_that_only_a_lagging_file_still_has(nodes, asked):
    routers = near, lagging = with_a_copy(nodes)
    list_keys(nodes, acme=["sk-new"], other=["o"])
    near.restart(), nodes.ready()
    tenant(nodes, "remove", "acme", "--admin", routers[asked].admin)
    assert [takes(lagging, it) for it in ("sk-old", "sk-too", "o")] == [False, False, True]
    assert not takes(lagging.restart(), "sk-old")


def test_a_removal_bars_a_key_that_was_replaced_by_hand_and_its_repetition_no_successor(nodes):
    list_keys(nodes, acme=["sk-old"])
    router = serve(nodes)
    change(nodes, router, acme=["sk-new"])
    stale = shutil.copy(nodes.tenants, nodes.folder / "stale.toml")
    tenant(nodes, "remove", "acme", "--admin", router.admin)
    change(nodes, router, acme=["sk-old"])
    assert not takes(router, "sk-old")
    change(nodes, router, acme=in_term(1, "sk-successor"))
    cached(router, "sk-successor", PROMPT)
    again = quillpath("tenant", "remove", "acme", "--tenants", stale, "--admin", router.admin)
    assert again.returncode == 1 and "serve that name in a later one" in again.stderr, again
    assert cached(router, "sk-successor", PROMPT) == len(PROMPT)


def test_a_removal_bars_its_key_where_a_lagging_file_has_an_earlier_id(nodes):
    list_keys(nodes, acme=with_id("first", "a"), other=["o"])
    lagging = nodes.router("--tenants", shutil.copy(nodes.tenants, nodes.folder / "copy.toml"))
    list_keys(nodes, acme=with_id("second", "a"), other=["o"])
    tenant(nodes, "remove", "acme", "--admin", serve(nodes).admin)
    assert not takes(lagging, "a") and takes(lagging, "o")


def removal(nodes):
    """Gives a router acme's removal from a copy of the present file, and says if that succeeds."""
    stale = shutil.copy(nodes.tenants, nodes.folder / "stale.toml")
    words = ["tenant", "remove", "acme", "--keep-entry", "--tenants", stale, "--admin"]
    return lambda router: quillpath(*words, router.admin).returncode == 0


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_a_repeated_removal_spares_a_successor_that_a_new_router_has_read(nodes, is_confirmed):
    list_keys(nodes, acme=["sk-old"], other=["o"])
    first, store, remove = nodes.router(), nodes.store(), removal(nodes)
    nodes.worker(), nodes.ready()
    if not is_confirmed:
        store.kill()
    assert remove(first) == is_confirmed
    if not is_confirmed:
        store.start()
    change(nodes, first, acme=in_term(1, "sk-next"), other=["o"])
    second = nodes.router("--join", first.listen)
    nodes.ready()
    assert takes(second, "sk-next") and takes(first, "sk-next")
    assert not remove(second) and not takes(second, "sk-old")
    assert takes(second, "o") and takes(first, "o")
    assert takes(second, "sk-next") and takes(first, "sk-next")


def test_a_retried_removal_spares_the_term_that_its_key_got_while_a_router_was_down(nodes):
    list_keys(nodes, acme=with_id("one", "a"), other=["o"])
    lost, near, remove = nodes.router(), serve(nodes), removal(nodes)
    saved = nodes.folder / near.name / "ledger.json"
    eventually(lambda: saved.exists() and lost.name in saved.read_text(), "the routers to meet")
    lost.kill()
    assert not remove(near)
    change(nodes, near, acme=in_term(1, "a"), other=["o"])
    lost.start(), nodes.ready()
    assert takes(near, "a") and takes(lost, "a")
    assert not remove(near) and takes(near, "o") and takes(lost, "o")
    assert takes(near, "a") and takes(lost, "a")


def test_a_retried_removal_bars_its_key_under_an_id_that_came_before_the_first_try(nodes):
    list_keys(nodes, acme=with_id("one", "a"), other=["o"])
    copy = shutil.copy(nodes.tenants, nodes.folder / "copy.toml")
    ahead, near, remove = nodes.router("--tenants", copy), serve(nodes), removal(nodes)
    saved = nodes.folder / near.name / "ledger.json"
    eventually(lambda: saved.exists() and ahead.name in saved.read_text(), "the routers to meet")
    ahead.kill()
    copy.write_text(copy.read_text().replace("'one'", "'two'"))
    assert not remove(near)
    ahead.start(), nodes.ready()
    assert remove(near) and [takes(ahead, it) for it in "ao"] == [False, True]


def test_a_repeated_removal_spares_a_successor_that_is_out_for_now(nodes):
    list_keys(nodes, acme=["sk-old"], other=["o"])
    router, remove, entry = serve(nodes), removal(nodes), in_term(1, "sk-next")
    assert remove(router)
    change(nodes, router, acme=entry, other=["o"]), cached(router, "sk-next", PROMPT)
    change(nodes, router, other=["o"])
    assert remove(router)
    change(nodes, router, acme=entry, other=["o"])
    assert cached(router, "sk-next", PROMPT) == len(PROMPT)


@pytest.mark.parametrize("restarts", [0, 1])
def test_a_repeated_removal_bars_the_keys_of_a_router_that_was_down_for_the_first(nodes, restarts):
    list_keys(nodes, acme=["sk-old"], other=["o"])
    copy = shutil.copy(nodes.tenants, nodes.folder / "copy.toml")
    list_keys(nodes, acme=["sk-new"], other=["o"])
    lagging, near, remove = nodes.router("--tenants", copy), serve(nodes), removal(nodes)
    nodes.ready()
    lagging.stop()
    quillpath("node", "forget", lagging.name, "--admin", near.admin)
    assert remove(near)
    lagging.start(), nodes.ready()
    for _ in range(restarts):
        assert purge(lagging, "other").returncode == 0  # So it has saved the removal too.
        lagging.restart(), nodes.ready()
    assert remove(lagging) and takes(lagging, "o")
    assert not takes(lagging, "sk-old")


def test_a_retried_removal_bars_the_keys_of_a_router_that_has_lost_its_folder_since(nodes):
    list_keys(nodes, acme=["sk-old"], other=["o"])
    copy = shutil.copy(nodes.tenants, nodes.folder / "copy.toml")
    list_keys(nodes, acme=["sk-new"], other=["o"])
    lagging, near, remove = nodes.router("--tenants", copy), serve(nodes), removal(nodes)
    saved = nodes.folder / near.name / "ledger.json"
    eventually(lambda: saved.exists() and lagging.name in saved.read_text(), "the routers to meet")
    lagging.kill()
    assert not remove(near)
    shutil.rmtree(nodes.folder / lagging.name)
    quillpath("node", "forget", lagging.name, "--admin", near.admin)
    lagging.start(), nodes.ready()
    assert remove(near) and not takes(lagging, "sk-old")


@pytest.mark.parametrize("seed", range(3))
def test_no_history_of_edits_and_restarts_brings_a_key_back(nodes, seed):
    """After a removal, the routers are given one of the files that came before it."""
    pick, key, dead, files = random.Random(seed), "sk-first", [], []
    list_keys(nodes, acme=[key], other=["o"])
    routers = [nodes.router(), serve(nodes)]

    def check(text, working):
        for router in routers:
            show(router, nodes.tenants, text)
            assert [it for it in [*dead, key, "o"] if takes(router, it)] == working

    steps = pick.sample(["rotate", "edit", "restart", "remove"] * 2, 8)
    for number, step in enumerate([*steps, "remove"]):
        files.append(nodes.tenants.read_text())
        if step == "restart":
            routers[0].kill(), routers[0].start(), nodes.ready()
        elif step == "rotate":
            dead, key = [*dead, key], tenant(nodes, "rotate", "acme")
        elif step == "edit":
            dead, key = [*dead, key], f"sk-{number}-by-hand"
            show(routers[1], nodes.tenants, swap(files[-1], dead[-1], key))
        else:
            tenant(nodes, "remove", "acme", "--admin", pick.choice(routers).admin)
            check(pick.choice(files), ["o"])
            list_keys(nodes, other=["o"])  # The rollback has also taken the file's note away.
            dead, key = [*dead, key], tenant(nodes, "add", "acme")
        check(nodes.tenants.read_text(), [key, "o"])


@pytest.mark.parametrize("is_edited_while_down", [False, True])
def test_a_removal_bars_an_earlier_key_that_no_running_router_has_read(nodes, is_edited_while_down):
    near, lagging = with_a_copy(nodes)
    lagging.stop()
    if is_edited_while_down:
        near.stop(), list_keys(nodes, acme=["sk-new"], other=["o"])
    else:
        change(nodes, near, acme=["sk-new"], other=["o"]), near.kill()
    near.start(), nodes.ready()
    tenant(nodes, "remove", "acme", "--admin", near.admin)
    lagging.start(), nodes.ready()
    assert [takes(lagging, it) for it in ("sk-old", "sk-too", "o")] == [False, False, True]


def test_a_removal_bars_an_earlier_key_that_no_confirming_router_has_ever_read(nodes):
    list_keys(nodes, acme=["sk-new"], other=["o"])
    router = serve(nodes)
    tenant(nodes, "remove", "acme", "--admin", router.admin)
    change(nodes, router, acme=["sk-old"])
    assert not takes(router, "sk-old")


def test_a_removal_bars_an_earlier_key_that_a_lagging_file_has_under_an_earlier_id(nodes):
    list_keys(nodes, acme=with_id("first", "a"), other=["o"])
    lagging = nodes.router("--tenants", shutil.copy(nodes.tenants, nodes.folder / "copy.toml"))
    list_keys(nodes, acme=with_id("second", "b"), other=["o"])
    tenant(nodes, "remove", "acme", "--admin", serve(nodes).admin)
    assert not takes(lagging, "a")


def test_a_removal_and_a_purge_ask_the_routers_of_other_cells(world):
    world.start("ab")
    far, remove = world["b"], removal(world.cells["a"])
    change(world.cells["b"], far, acme=["sk-never-seen"], local=["sk-local"])
    assert remove(world["a"]) and not takes(far, "sk-never-seen")
    change(world.cells["b"], far, acme=in_term(1, "sk-next"), local=["sk-local"])
    assert not remove(world["a"]) and takes(far, "sk-next")
    assert [purge(world["a"], it).returncode for it in ("locla", "local")] == [1, 0]


def test_a_tenant_is_removed_from_a_file_that_another_program_writes(nodes):
    list_keys(nodes, acme=with_id("one", "a"), other=["o"])
    router, text = serve(nodes), nodes.tenants.read_text()
    assert "term = 1" in tenant(nodes, "remove", "acme", "--keep-entry", "--admin", router.admin)
    assert nodes.tenants.read_text() == text and not takes(router, "a") and takes(router, "o")


def test_no_key_is_made_for_a_term_that_an_unconfirmed_removal_has_closed(nodes):
    def run(*words):
        return quillpath("tenant", *words, "--tenants", nodes.tenants)

    list_keys(nodes, acme=["a"], other=["o"])
    assert run("remove", "acme", "--admin", nodes.address()).returncode == 1
    tenant(nodes, "rotate", "acme")
    router = nodes.router().answers("/ready")
    assert "not confirmed" in run("remove", "acme", "--admin", router.admin).stderr
    for refused in [run("rotate", "acme"), run("add-key", "acme")]:
        assert (refused.returncode, refused.stdout) == (1, "") and "tenant remove" in refused.stderr
    nodes.worker(), nodes.ready()
    tenant(nodes, "remove", "acme", "--admin", router.admin)
    key = tenant(nodes, "add", "acme")
    eventually(lambda: takes(router, key), "the new key")


def test_a_copy_of_the_file_tells_add_the_next_term_and_check_which_entry_lacks_it(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    router, keys = serve(nodes), ["a"]
    for _ in range(3):
        tenant(nodes, "remove", "acme", "--admin", router.admin)
        copy = shutil.copy(nodes.tenants, nodes.folder / "copy.toml")
        keys.append(quillpath("tenant", "add", "acme", "--tenants", copy).stdout.strip())
        show(router, nodes.tenants, copy.read_text())
        assert [it for it in keys if takes(router, it)] == keys[-1:]
    show(router, nodes.tenants, copy.read_text().replace("term = 3\n", ""))
    assert not takes(router, keys[-1]) and "next 3" in tenant(nodes, "list")
    assert '"acme"' in quillpath("tenant", "check", "--tenants", nodes.tenants).stderr


def test_no_key_is_made_for_a_closed_id_that_keep_has_put_back(nodes):
    key = tenant(nodes, "add", "acme")
    nodes.tenants.write_text(swap(nodes.tenants.read_text(), key, "sk-by-hand"))
    router, file = nodes.router().answers("/ready"), ["--tenants", nodes.tenants]
    assert quillpath("tenant", "remove", "acme", *file, "--admin", nodes.address()).returncode == 1
    assert not list(nodes.folder.glob(".tenants*"))
    removing = quillpath("tenant", "remove", "acme", *file, "--admin", router.admin)
    assert "not confirmed" in removing.stderr
    tenant(nodes, "keep", "acme")
    refused = quillpath("tenant", "rotate", "acme", *file)
    assert (refused.returncode, refused.stdout) == (1, "") and "tenant remove" in refused.stderr


def test_a_removal_whose_output_cannot_be_written_is_finished(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    flags = ["--tenants", nodes.tenants, "--admin", serve(nodes).admin]
    with open("/dev/full", "w") as full:
        argv = [binary(), "tenant", "remove", "acme", *flags]
        assert subprocess.run(argv, stdout=full, stderr=full).returncode == 1
    assert "acme" not in nodes.tenants.read_text() and not list(nodes.folder.glob(".*.draft"))


def test_without_a_file_a_purge_reaches_a_key_that_is_spelt_default(nodes):
    router = serve(nodes)
    assert [cached(router, "default", PROMPT) for _ in "ab"] == [0, len(PROMPT)]
    assert purge(router, "default").returncode == 0 and cached(router, "default", PROMPT) == 0


def test_a_purge_of_text_that_names_no_tenant_or_two_fails(nodes):
    list_keys(nodes, acme=["a"], gone=["g"], other=["acme"])
    router = serve(nodes)
    for slip in ["acne", "acne", "acme"]:
        done = purge(router, slip)
        assert done.returncode == 1 and slip not in done.stdout + done.stderr, done
    assert purge(router, "acne", "--unlisted").returncode == 0
    cached(router, "g", PROMPT), change(nodes, router, acme=["a"])
    assert purge(router, "gone").returncode == 0


@pytest.mark.parametrize("has_file", [True, False])
@pytest.mark.parametrize("witness", ["router", "store"])
def test_a_purge_succeeds_only_for_a_name_that_some_node_knows(nodes, has_file, witness):
    if has_file:
        list_keys(nodes, acme=["sk-a"], other=["o"])
    asked, serving, _ = nodes.router(), nodes.router(), nodes.worker()
    store = witness == "store" and nodes.store()
    nodes.ready()
    cached(serving, "sk-a", PROMPT)
    if has_file:
        change(nodes, asked, other=["o"])
    if store:
        eventually(lambda: metric(store, "store_blocks "), "the save")
        serving.restart(), nodes.ready()
    name = "acme" if has_file else "sk-a"
    texts = [name + "x", name + "x", name, name]
    assert [purge(asked, it).returncode for it in texts] == [1, 1, 0, 0]
