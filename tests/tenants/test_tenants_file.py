"""However the tenants file is written, linked or mounted, it decides which keys work."""

import itertools
import os
import re
import subprocess

import pytest
from clients import prompt_of, quillpath
from cluster import binary, eventually, request
from fleet import metric
from tenancy import cached, digest, list_keys, send, show, takes, tenant

PROMPT = prompt_of("file", 256)


def serve(nodes, *flags):
    router, _ = nodes.router(*flags), nodes.worker()
    nodes.ready()
    return router


def statuses(router, *keys):
    return [send(router, key, [1]).status for key in keys]


def is_bad(router):
    return metric(router, "tenants_file_bad")


def test_a_bad_file_revokes_keys_that_are_gone_or_in_comments_and_changes_nothing_else(nodes):
    list_keys(nodes, **{it: [f"sk-{it}"] for it in "abcdef"})
    router = serve(nodes)
    list_keys(
        nodes,
        a=["sk-a"],
        b="keys = [] # 'sk-b'\n/*",
        c="keys = ['sk-c']\n*/",
        d="keys = ['sk-new']",
        e="keys = ['sk-e']\nmodels = ['another']",
        f="keys = ['sk-f']\nrequests_per_minute = 1",
    )
    eventually(lambda: is_bad(router), "the edit")
    keys = [f"sk-{it}" for it in [*"abcdeff", "new"]]
    assert statuses(router, *keys) == [200, 401, 401, 401, 200, 200, 200, 401]


def test_a_router_that_restarts_beside_a_mistake_is_not_ready_until_it_is_mended(nodes):
    list_keys(nodes, acme=["sk-a"], globex=["sk-g"])
    router = serve(nodes)
    cached(router, "sk-a", PROMPT)
    list_keys(nodes, acme=["sk-a"], globex="keys = ['sk-g']\nmodles = ['another']")
    router.restart().answers("/live")
    assert statuses(router, "sk-a", "sk-g", "sk-x") == [503] * 3 and is_bad(router)
    assert [request(it).status for it in (router.admin + "/ready", router.url + "/health")] == [
        503
    ] * 2
    assert request(router.admin + "/prune", {"tags": [1]}).status == 409
    for command in (["tenant", "check"], ["up", "--dir", nodes.folder / "up"]):
        done = quillpath(*command, "--tenants", nodes.tenants)
        assert done.returncode == 1 and "line 5" in done.stderr, done
    list_keys(nodes, acme=["sk-a"], globex=["sk-g"])
    eventually(lambda: statuses(router, "sk-g") == [200] and not is_bad(router), "the mending")
    nodes.ready()
    assert cached(router, "sk-a", PROMPT) == len(PROMPT)


@pytest.mark.parametrize("how", ["ln", "mount --bind"])
def test_a_file_that_is_hard_linked_or_mounted_alone_is_refused(nodes, how):
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("needs user namespaces")
    list_keys(nodes, acme=["sk-a"])
    (router := serve(nodes)).stop()
    other, text = nodes.folder / "other.toml", nodes.tenants.read_text()
    for argv in [
        router.argv,
        [binary(), "up", "--dir", nodes.folder / "up", "--port=0"],
        [binary(), "tenant", "check"],
        [binary(), "tenant", "rotate", "acme"],
    ]:
        other.unlink(missing_ok=True)
        script = f"{'' if how == 'ln' else f'touch {other};'} {how} {nodes.tenants} {other}"
        argv = ["unshare", "-rm", "sh", "-c", script + ' && exec "$0" "$@"', *argv]
        done = subprocess.run(
            [*argv, "--tenants", other], capture_output=True, text=True, timeout=20
        )
        assert done.returncode == 1 and "mount its folder" in done.stderr, done
    assert nodes.tenants.read_text() == text


def test_a_symbolic_link_follows_any_edit_and_a_chmod_while_the_router_is_down(nodes):
    list_keys(nodes, acme=["sk-old"])
    (link := nodes.folder / "link.toml").symlink_to(nodes.tenants)
    (router := serve(nodes, "--tenants", link)).stop()
    nodes.tenants.chmod(0o640), router.start(), nodes.ready()
    assert takes(router, "sk-old") and not is_bad(router)
    (nodes.folder / "tenants.toml.bak").hardlink_to(nodes.tenants)
    list_keys(nodes, acme=["sk-new"])
    eventually(lambda: statuses(router, "sk-old", "sk-new") == [401, 200], "the edit")
    assert not is_bad(router)


def test_a_removal_that_lacked_the_admin_token_does_not_prevent_a_rotation(nodes):
    list_keys(nodes, acme=["sk-a"])
    (token := nodes.folder / "token").write_text("an-admin-token-for-tests")
    router = nodes.router("--admin-token-file", token).answers("/live")
    done = quillpath(
        "tenant", "remove", "acme", "--tenants", nodes.tenants, "--admin", router.admin
    )
    assert done.returncode == 1 and "401" in done.stderr
    assert tenant(nodes, "rotate", "acme")


def test_a_router_restarts_after_its_last_tenant_was_removed(nodes):
    list_keys(nodes, acme=["sk-a"])
    router = serve(nodes)
    tenant(nodes, "remove", "acme", "--admin", router.admin)
    router.restart(), nodes.ready()
    assert statuses(router, "sk-a", "") == [401, 401]
    key = tenant(nodes, "add", "globex")
    eventually(lambda: takes(router, key), "the next tenant")


def test_a_hashed_key_keeps_its_cache_and_only_the_key_itself_works(nodes):
    list_keys(nodes, acme=["sk-a", "sk-b"])
    router, prompt = serve(nodes), list(range(1, 101))
    assert cached(router, "sk-a", prompt) == 0
    tenant(nodes, "hash")
    show(router, nodes.tenants, text := nodes.tenants.read_text())
    assert "sk-" not in text and cached(router, "sk-b", prompt) > 0
    assert statuses(router, digest("sk-a")) == [401]
    nodes.tenants.write_text(text.replace(digest("sk-a"), "mistake"))
    eventually(lambda: not takes(router, "sk-a"), "the hash that has left a bad file")
    assert cached(router, "sk-b", prompt) > 0


def test_a_command_that_is_killed_leaves_the_old_file_or_the_new(nodes, killed_at):
    for step in itertools.count(1):
        list_keys(nodes, acme=["sk-old"])
        if not killed_at(step, "rotate", "acme", "--tenants", nodes.tenants, command="tenant"):
            break
        assert len(re.findall("sk-old|[0-9a-f]{64}", nodes.tenants.read_text())) == 1
        assert tenant(nodes, "rotate", "acme") and not list(nodes.folder.glob(".tenants*"))
    assert step > 1


@pytest.mark.parametrize("lacking", ["names", "bytes"])
def test_a_rotation_on_a_nearly_full_disk_fails_and_changes_nothing(tmp_path, lacking):
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("needs user namespaces")
    entries = '[tenants.acme]\nkeys = ["sk-a"]\n[tenants.other]\nkeys = ["sk-o"]\n'
    page = os.sysconf("SC_PAGESIZE")
    text = "#" * (page - 16 - len(entries)) + "\n" + entries
    room = "nr_inodes=2" if lacking == "names" else f"size={2 * page}"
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
