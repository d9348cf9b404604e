"""However the tenants file is written, linked or mounted, it decides which keys work."""

import itertools
import os
import re
import shutil
import subprocess

import pytest
from clients import prompt_of, quillpath
from cluster import binary, eventually, request
from fleet import known_bug, metric, promise
from tenancy import cached, list_keys, send, show, takes, tenant

PROMPT = prompt_of("file", 256)


def serve(nodes, *flags):
    router, _ = nodes.router(*flags), nodes.worker()
    nodes.ready()
    return router


def statuses(router, *keys):
    return [send(router, key, [1]).status for key in keys]


def is_bad(router):
    return metric(router, "tenants_file_bad")


def test_a_bad_file_revokes_keys_that_were_set_aside_and_narrows_what_the_others_may_do(nodes):
    list_keys(nodes, **{it: [f"sk-{it}"] for it in "abcdef"})
    router = serve(nodes)
    list_keys(
        nodes,
        a=["sk-a"],
        b="keys = []\n[revoked]\nkeys = ['sk-b']\n/*",
        c="keys = ['sk-c']\n*/",
        d="revoked_keys = ['sk-d']",
        e="keys = ['sk-e']\nmodels = ['another']",
        f="keys = ['sk-f']\nrequests_per_minute = 1",
    )
    eventually(lambda: is_bad(router), "the edit")
    keys = [f"sk-{it}" for it in "abcdeff"]
    assert statuses(router, *keys) == [200, 401, 401, 401, 403, 200, 429]


def test_a_router_that_restarts_beside_a_mistake_serves_the_other_entries(nodes):
    list_keys(nodes, acme=["sk-a"], globex=["sk-g"])
    router = serve(nodes)
    cached(router, "sk-a", PROMPT)
    list_keys(nodes, acme=["sk-a"], globex="keys = ['sk-g']\nmodles = ['another']")
    router.restart(), nodes.ready()
    assert cached(router, "sk-a", PROMPT) == len(PROMPT) and is_bad(router)
    assert statuses(router, "sk-g", "sk-x") == [503, 401]
    assert request(router.admin + "/prune", {"tags": [1]}).status == 409
    for command in (["tenant", "check"], ["up", "--dir", nodes.folder / "up"]):
        done = quillpath(*command, "--tenants", nodes.tenants)
        assert done.returncode == 1 and "line 5" in done.stderr, done
    list_keys(nodes, acme=["sk-a"], globex=["sk-g"])
    eventually(lambda: statuses(router, "sk-g") == [200] and not is_bad(router), "the mending")


@pytest.mark.parametrize("edit", ["replace", "backup", "replace while down", "backup while down"])
def test_a_hard_link_that_an_editor_left_behind_is_reported_until_it_is_made_again(nodes, edit):
    list_keys(nodes, acme=["sk-old"])
    (link := nodes.folder / "link.toml").hardlink_to(nodes.tenants)
    router = serve(nodes, "--tenants", link)
    if "down" in edit:
        router.stop()
    if "backup" in edit:
        nodes.tenants.rename(nodes.folder / "tenants.toml~")
    list_keys(nodes, acme=["sk-new"])
    if router.is_running:
        eventually(lambda: is_bad(router), "the report"), router.kill()
    router.start().answers("/live")
    eventually(lambda: is_bad(router), "the report after a restart")
    link.unlink(), link.hardlink_to(nodes.tenants)
    eventually(lambda: takes(router, "sk-new") and not is_bad(router), "the new link")


def test_a_rotation_reaches_a_mount_that_is_newer_than_a_killed_command(nodes):
    """An open file stays with its inode, as the mount of one file in a container does."""
    list_keys(nodes, acme=["sk-old"])
    original = shutil.copy2(nodes.tenants, nodes.folder / ".tenants.toml.original")
    with original.open() as older, nodes.tenants.open() as newer:
        key = tenant(nodes, "rotate", "acme")
        assert older.read() == newer.read() == nodes.tenants.read_text()
    assert key in nodes.tenants.read_text()


def test_a_removal_that_lacked_the_admin_token_does_not_prevent_a_rotation(nodes):
    list_keys(nodes, acme=["sk-a"])
    (token := nodes.folder / "token").write_text("an-admin-token-for-tests")
    router = nodes.router("--admin-token-file", token).answers("/live")
    done = quillpath(
        "tenant", "remove", "acme", "--tenants", nodes.tenants, "--admin", router.admin
    )
    assert done.returncode == 1 and "401" in done.stderr
    assert tenant(nodes, "rotate", "acme")


def survives_a_chmod_while_down(nodes, link):
    list_keys(nodes, acme=["sk-a"])
    link.parent.mkdir(parents=True, exist_ok=True), link.hardlink_to(nodes.tenants)
    router = serve(nodes)
    router.stop()
    nodes.tenants.chmod(nodes.tenants.stat().st_mode)
    router.start(), nodes.ready()
    assert takes(router, "sk-a")
    return not is_bad(router)


@pytest.mark.parametrize("link", ["link.toml", "some/way/off/link.toml"])
def test_a_linked_file_whose_mode_was_set_while_the_router_was_down_is_sound(nodes, link):
    assert survives_a_chmod_while_down(nodes, nodes.folder / link)


def out_of_sight(nodes):
    """A path at which no router finds a link."""
    (crowd := nodes.folder / "crowd").mkdir(), (crowd / "file").touch()
    for number in range(20_000):
        os.link(crowd / "file", crowd / str(number))
    (crowd / "behind").mkdir()
    return crowd / "behind/link.toml"


@known_bug("chmod_while_down_stops_router")
def test_a_file_is_sound_after_a_chmod_even_if_its_other_link_cannot_be_found(nodes):
    promise(survives_a_chmod_while_down(nodes, out_of_sight(nodes)))


def test_a_linked_file_is_sound_after_a_removal_that_reached_no_router(nodes):
    list_keys(nodes, acme=["sk-a"], other=["sk-o"])
    (link := out_of_sight(nodes)).hardlink_to(nodes.tenants)
    (router := serve(nodes)).stop()
    done = quillpath("tenant", "remove", "acme", "--tenants", link, "--admin", router.admin)
    router.start(), nodes.ready()
    assert done.returncode == 1 and takes(router, "sk-o") and not is_bad(router)


def test_a_router_restarts_after_its_last_tenant_was_removed(nodes):
    list_keys(nodes, acme=["sk-a"])
    router = serve(nodes)
    eventually((nodes.folder / router.name / "tenants-past.json").exists, "its record")
    tenant(nodes, "remove", "acme", "--admin", router.admin)
    router.restart(), nodes.ready()
    assert statuses(router, "sk-a", "") == [401, 401]
    key = tenant(nodes, "add", "globex")
    eventually(lambda: takes(router, key), "the next tenant")


def test_a_link_that_a_killed_command_left_behind_is_reported(nodes):
    list_keys(nodes, acme=["sk-old"])
    (link := nodes.folder / "link.toml").hardlink_to(nodes.tenants)
    router = serve(nodes, "--tenants", link)
    with router.paused():
        (nodes.folder / ".tenants.toml.original").hardlink_to(nodes.tenants)
        list_keys(nodes, acme=["sk-new"])
    eventually(lambda: is_bad(router), "the report")


def test_a_mount_of_the_file_follows_a_killed_command_or_is_reported(nodes, killed_at):
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("needs user namespaces")
    list_keys(nodes, acme=["sk-old"])
    (mount := nodes.folder / "mount.toml").touch()
    plain, mounted = nodes.router().answers("/ready"), nodes.router()
    script = f'mount --bind {nodes.tenants} {mount} && exec "$0" "$@"'
    mounted.argv[:0] = ["unshare", "-rm", "sh", "-c", script]
    for step in itertools.count(1):
        mounted.kill(), (nodes.folder / ".tenants.toml.original").unlink(missing_ok=True)
        show(plain, nodes.tenants, "[tenants.acme]\nkeys = ['sk-old']\n")
        mounted.start("--tenants", mount).answers("/live")
        if not killed_at(step, "rotate", "acme", "--tenants", nodes.tenants, command="tenant"):
            break
        for key in re.findall("sk-[0-9a-f]{48}", nodes.tenants.read_text()):
            eventually(lambda it=key: takes(plain, it), "the new key")
            eventually(lambda it=key: is_bad(mounted) or takes(mounted, it), "the report")
        eventually(lambda: not is_bad(plain), "the file itself to be sound")


@pytest.mark.parametrize("lacking", ["names", "bytes"])
def test_a_rotation_on_a_nearly_full_disk_fails_and_changes_nothing(tmp_path, lacking):
    """The disk has room for the draft, and no more."""
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("needs user namespaces")
    entries = '[tenants.acme]\nkeys = ["sk-a"]\n[tenants.other]\nkeys = ["sk-o"]\n'
    page = os.sysconf("SC_PAGESIZE")
    text = "#" * (page - 16 - len(entries)) + "\n" + entries
    room = "nr_inodes=3" if lacking == "names" else f"size={3 * page}"
    script = f"""mount -t tmpfs -o {room} none "$1" && cd "$1" && cat > file && exec 3< file &&
        ! "$0" tenant rotate acme --tenants file && cat - file <&3 && ls -A"""
    argv = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, binary(), tmp_path]
    done = subprocess.run(argv, input=text, capture_output=True, text=True)
    assert done.stdout == 2 * text + "file\n" and "No space" in done.stderr, done.stderr


def test_no_name_of_a_key_puts_another_key_in_the_log(nodes):
    named = "keys = [{ key = 'sk-a', name = 'after sk-secret' }]"
    list_keys(nodes, acme=named, globex=["sk-secret"])
    router = serve(nodes)
    assert statuses(router, "sk-a") == [200]
    assert "sk-secret" not in str(eventually(lambda: nodes.logged(router), "its line"))
    assert '"acme"' in quillpath("tenant", "check", "--tenants", nodes.tenants).stderr
    for command in (["add", "new"], ["rotate", "globex"], ["rotate", "globex", "--keep-old"]):
        flags = ["--key-name", "for sk-secret", "--tenants", nodes.tenants]
        done = quillpath("tenant", *command, *flags)
        assert done.returncode == 1 and "sk-secret" not in done.stderr, done


def test_keys_under_headings_of_their_own_are_rotated_and_removed(nodes):
    def key(name, text):
        return f'# above {text}\n[[tenants.{name}.keys]]\nkey = "sk-{text}"\nname = "{text}" # by\n'

    rest = key("other", "o")
    parts = ["[tenants.acme]\nweight = 2\n", key("acme", "a"), key("gone", "g"), key("bare", "c")]
    nodes.tenants.write_text("".join([*parts, rest, key("acme", "b"), key("gone", "h")]))
    router = serve(nodes)
    cached(router, "sk-a", PROMPT)
    new = [tenant(nodes, "rotate", "acme", "--only", "b"), tenant(nodes, "rotate", "bare")]
    tenant(nodes, "remove", "gone", "--admin", router.admin)
    eventually(lambda: all(takes(router, it) for it in new), "the new keys")
    assert [it for it in "abcgho" if takes(router, f"sk-{it}")] == ["a", "o"]
    assert cached(router, new[0], PROMPT) == len(PROMPT)
    text = nodes.tenants.read_text()
    assert rest in text and "# above b\n  # by\n" in text and "gone" not in text
