"""`quillpath tenant` edits the tenants file, and spoils nothing else in it or about it."""

import os
import re
import stat
import subprocess
import tomllib

import pytest
from clients import quillpath
from cluster import binary
from tenancy import digest

PLAIN = '# ours\n[tenants.acme]\nkeys = ["sk-1", "sk-2"] # two\n\n[tenants.z]\nkeys = ["sk-z"]\n'
SPELLINGS = {
    "plain": PLAIN,
    "windows": "\ufeff" + PLAIN.replace("\n", "\r\n"),
    "people": PLAIN + "[tenants.acme.each_person]\nopen_requests = 2\n",
    "unended": PLAIN.rstrip(),
    "quoted": PLAIN.replace("tenants.acme", " 'tenants' . \"acme\" ").replace("keys", '  "keys"'),
    "long list": PLAIN.replace('["sk-1", "sk-2"] # two', '[\n\t"sk-1", # two\n\t"sk-2",\n]'),
    "inline": '[tenants]\n# ours\nacme = { keys = ["sk-1", "sk-2"] } # two\nz = {keys=["sk-z"]}\n',
    "dotted": '# ours\ntenants.acme.keys = ["sk-1", "sk-2"] # two\ntenants.z.keys = ["sk-z"]\n',
    "one line": '# ours\ntenants = { acme.keys = ["sk-1", "sk-2"], z = {keys=["sk-z"]} } # two\n',
}


@pytest.fixture
def file(tmp_path):
    (tmp_path / "tenants.toml").write_text(PLAIN)
    return tmp_path / "tenants.toml"


def tenant(file, *arguments):
    done = quillpath("tenant", *arguments, "--tenants", file)
    assert done.returncode == 0, done.stderr
    return done.stdout.removesuffix("\n")


def entries(file):
    return tomllib.loads(file.read_text("utf-8-sig"))["tenants"]


def keys_of(file, name="acme"):
    """Plain keys, and the hashes of the others."""
    return [it["sha256"] if isinstance(it, dict) else it for it in entries(file)[name]["keys"]]


def hashes(*keys):
    return list(map(digest, keys))


def ids(file):
    """Each name's id, and why it has it."""
    rows = (line.split("\t") for line in tenant(file, "list").splitlines()[1:])
    return {name: (id, basis) for name, id, basis, *_ in rows}


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_commands_keep_ids_comments_and_line_ends_however_the_file_is_written(file, spelling):
    before = ids(file)
    file.write_bytes(SPELLINGS[spelling].encode())
    assert ids(file) == before
    rotated, added = tenant(file, "rotate", "acme"), tenant(file, "add", 'Müller & "Söhne".eu')
    assert all(re.fullmatch("sk-[0-9a-f]{48}", key) for key in (rotated, added))
    keys = {name: keys_of(file, name) for name in entries(file)}
    assert keys == {"acme": hashes(rotated), "z": ["sk-z"], 'Müller & "Söhne".eu': hashes(added)}
    assert rotated not in file.read_text() and added not in file.read_text()
    assert ids(file)["acme"] == (before["acme"][0], "checked") and ids(file)["z"] == before["z"]
    text, is_windows = file.read_bytes().decode(), spelling == "windows"
    assert "# ours" in text and "# two" in text and text.startswith("\ufeff") == is_windows
    assert text.count("\r\n") == text.count("\n") * is_windows


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_removals_note_their_terms_however_the_file_is_written(nodes, spelling):
    nodes.tenants.write_bytes(SPELLINGS[spelling].encode())
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    for term, name in [(1, "acme"), (1, "z"), (2, "acme")]:
        tenant(nodes.tenants, "remove", name, "--admin", router.admin)
        assert name not in entries(nodes.tenants)
        (nodes.folder / ".tenants.toml.terms").unlink()
        tenant(nodes.tenants, "add", name)
        assert entries(nodes.tenants)[name]["term"] == term
    text = nodes.tenants.read_bytes().decode()
    assert "# ours" in text and text.count("\r\n") == text.count("\n") * (spelling == "windows")


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_plain_keys_are_hashed_and_keep_their_ids_names_and_comments(file, spelling):
    named = SPELLINGS[spelling].replace('"sk-2"', '{ key = "sk-2", name = "ci" }')
    file.write_bytes(named.encode())
    before = ids(file)
    for _ in "ab":
        tenant(file, "hash")
        assert keys_of(file) == hashes("sk-1", "sk-2") and ids(file) == before
        assert "sk-" not in file.read_text() and "# two" in file.read_text()
    tenant(file, "revoke", "acme", "ci"), tenant(file, "revoke", "acme", "sk-1")
    tenant(file, "revoke", "z", digest("sk-z").upper())
    assert keys_of(file) == keys_of(file, "z") == []


def test_old_keys_can_stay_for_a_while_or_go_one_by_one(file):
    id = ids(file)["acme"][0]
    third = tenant(file, "rotate", "acme", "--only", "sk-1")
    fourth = tenant(file, "rotate", "acme", "--keep-old")
    assert keys_of(file) == ["sk-2", *hashes(third, fourth)]
    assert tenant(file, "rotate", "acme", "--drop-old") == ""
    assert keys_of(file) == hashes(fourth) and ids(file)["acme"] == (id, "checked")


def test_one_named_key_is_added_rotated_with_an_overlap_and_revoked(file):
    def keys():
        return keys_of(file)

    id = ids(file)["acme"][0]
    ann, bob = (tenant(file, "add-key", "acme", "--key-name", it) for it in ("ann", "bob"))
    new_ann = tenant(file, "rotate", "acme", "--only", "ann", "--keep-old")
    new_bob = tenant(file, "rotate", "acme", "--key-name", "bob", "--keep-old")
    third = tenant(file, "rotate", "acme", "--only", "sk-1", "--keep-old")
    assert keys() == ["sk-1", "sk-2", *hashes(ann, bob, new_ann, new_bob, third)]
    tenant(file, "rotate", "acme", "--drop-old", "--only", "ann")
    assert keys() == ["sk-1", "sk-2", *hashes(bob, new_ann, new_bob, third)]
    tenant(file, "rotate", "acme", "--drop-old")
    assert (
        keys() == ["sk-2", *hashes(new_ann, new_bob, third)] and "outgoing" not in file.read_text()
    )
    for words in ["rotate --drop-old", "rotate --key-name ann", "add-key --key-name ann"]:
        done = quillpath("tenant", *words.split(), "acme", "--tenants", file)
        assert (done.returncode, done.stdout, len(keys())) == (1, "", 4), done
    for left, key in [(3, "ann"), (2, third), (1, "sk-2"), (0, "bob")]:
        assert tenant(file, "revoke", "acme", key) == "" and len(keys()) == left
    assert ids(file)["acme"] == (id, "checked") and "# two" in file.read_text()


def test_an_overlap_of_a_named_key_ends_no_other(file):
    others = [tenant(file, "rotate", "z", "--keep-old", "--key-name", it) for it in "abc"]
    tenant(file, "rotate", "z", "--keep-old", "--key-name", "a")
    tenant(file, "rotate", "z", "--drop-old")
    assert [it in file.read_text() for it in [*hashes(*others), "sk-z"]] == [
        False,
        True,
        True,
        True,
    ]


def test_keys_that_were_changed_by_hand_get_the_id_only_from_keep(file):
    tenant(file, "keep", "acme")
    id = ids(file)["acme"][0]
    file.write_text(file.read_text().replace("sk-1", "sk-3"))
    other, basis = ids(file)["acme"]
    assert other != id and basis == "stale"
    advice = quillpath("tenant", "check", "--tenants", file).stderr
    assert '"acme"' in advice and "put back any name" in advice
    edited = file.read_text()
    tenant(file, "rotate", "acme")
    assert ids(file)["acme"] == (other, "checked")
    file.write_text(edited)
    tenant(file, "keep", "acme")
    assert ids(file)["acme"] == (id, "checked")


def test_a_bare_id_stays_bare_and_entries_without_keys_never_share_one(file):
    found = set()
    for _ in "ab":
        file.write_text('[tenants.acme]\nkeys = []\n[tenants.z]\nkeys = ["sk-z"]\nid = "1042"\n')
        tenant(file, "rotate", "acme"), tenant(file, "rotate", "z")
        assert entries(file)["z"].keys() == {"keys", "id"} and entries(file)["z"]["id"] == "1042"
        found.add(ids(file)["acme"][0])
    assert len(found) == 2


def test_a_new_file_is_private_and_an_old_one_keeps_its_mode_owner_and_link(tmp_path):
    file, link = tmp_path / "new.toml", tmp_path / "link.toml"
    assert quillpath("tenant", "add", "acme", TENANTS=file).returncode == 0
    assert stat.S_IMODE(file.stat().st_mode) == 0o600
    owner = (12345, 23456) if os.geteuid() == 0 else (os.geteuid(), os.getegid())
    os.chown(file, *owner), file.chmod(0o440), link.symlink_to(file.name)
    key = tenant(link, "rotate", "acme")
    after = file.stat()
    assert (after.st_uid, after.st_gid, stat.S_IMODE(after.st_mode)) == (*owner, 0o440)
    assert link.is_symlink() and keys_of(file) == hashes(key)
    assert sorted(tmp_path.iterdir()) == [link, file]


def test_commands_at_once_lose_no_edit_and_a_reader_never_sees_half_of_one(tmp_path):
    file = tmp_path / "tenants.toml"

    def at_once(*commands):
        argvs = ([binary(), "tenant", *it, "--tenants", file] for it in commands)
        running = [subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) for argv in argvs]
        while any(it.poll() is None for it in running):
            text = file.read_text() if file.exists() else ""
            assert all("id_check" in it for it in tomllib.loads(text).get("tenants", {}).values())
        assert [it.returncode for it in running] == [0] * len(running)
        return {it.communicate()[0].strip() for it in running}

    keys = at_once(*(["add", f"t{number}"] for number in range(12)))
    keys |= at_once(*(["rotate", f"t{number % 2}", "--keep-old"] for number in range(12)))
    listed = {key for name in entries(file) for key in keys_of(file, name)}
    assert len(keys) == 24 and listed == set(hashes(*keys))


@pytest.mark.parametrize(
    ("more", "command", "cause"),
    [
        ("", "add acme", "there already is a tenant"),
        ("", "add a\tb", "control characters"),
        ("", "rotate nobody", 'no tenant "nobody"'),
        ("", "rotate sk-1", 'its tenant is "acme"'),
        ("", "rotate acme --only sk-z", "not one of"),
        ("", "revoke acme sk-z", "not one of"),
        ("", "rotate acme --drop-old", "none is revoked"),
        ("", "keep nobody", 'no tenant "nobody"'),
        ("", "remove nobody", 'no tenant "nobody"'),
        ("", "remove acme --dir nowhere", "is `quillpath up` running?"),
        ("", "migrate --from nowhere", "cannot read nowhere"),
        ("", "migrate --from .", "nothing of an earlier release"),
        ("wieght = 2", "rotate acme", "line 7: unknown setting"),
        ("[tenants.y]\nkeys = [{ sha256 = 'sk-3' }]", "check", "line 8: `sha256` must"),
        (f"[tenants.y]\nkeys = [{{ sha256 = '{digest('')}' }}]", "check", "not empty"),
        (f"[tenants.y]\nkeys = [{{ sha256 = '{digest('sk-1')}' }}]", "hash", "line 8: this key"),
        ("sk-3", "add new", "line 7"),
        ("id = '7'\n[tenants.copy]\nkeys = []\nid = '7'", "check", "line 10: this `id`"),
        ("[tenants.copy]\nkeys = ['sk-1']", "list", "line 8: this key"),
    ],
)
def test_a_mistake_is_named_without_any_key_and_changes_nothing(file, more, command, cause):
    file.write_text(PLAIN + more)
    done = quillpath("tenant", *command.split(" "), "--tenants", file, cwd=file.parent)
    assert (done.returncode, done.stdout) == (1, "") and cause in done.stderr, done.stderr
    assert "sk-" not in done.stderr
    assert file.read_text() == PLAIN + more and list(file.parent.iterdir()) == [file]
