"""Every part of a release has its number, and a build names its commit however its source came."""

import os
import re
import shutil
import subprocess

import pytest
from clients import quillpath
from cluster import ROOT, eventually
from next_release import THIS

SCRIPT = "crates/quillpath/build.rs"


def run(folder, *argv, **variables):
    environment = os.environ | {"SOURCE_COMMIT": "", "GIT_CONFIG_GLOBAL": os.devnull} | variables
    options = {"cwd": folder, "env": environment, "text": True}
    return subprocess.check_output([*map(str, argv)], **options).strip()


def commit(clone):
    run(clone, "git", "add", ".")
    author = ["-c", "user.name=test", "-c", "user.email=test@example.com"]
    run(clone, "git", *author, "commit", "-q", "--allow-empty", "-m", "A change")
    return run(clone, "git", "rev-parse", "HEAD")[:8]


def built_from(source, **variables):
    """What the real build script tells a program that only prints it."""
    return run(source / "crates/quillpath", "cargo", "run", "-q", "--target-dir=out", **variables)


@pytest.fixture
def clone(tmp_path):
    package = tmp_path / "clone/crates/quillpath"
    (package / "src").mkdir(parents=True)
    (package / "src/main.rs").write_text('fn main() { print!(env!("BUILT_FROM")) }')
    (package / "Cargo.toml").write_text('[package]\nname = "a"\nedition = "2024"\n[workspace]')
    (package / ".gitignore").write_text("out")
    script = re.sub(r'(ARCHIVED: &str = )".*"', r'\1"$' 'Format:%H$"', (ROOT / SCRIPT).read_text())
    (package / "build.rs").write_text(script)
    shutil.copy(ROOT / ".gitattributes", tmp_path / "clone")
    run(tmp_path / "clone", "git", "init", "-q")
    return tmp_path / "clone"


def test_a_clone_names_each_new_commit(clone):
    for _ in range(2):
        assert commit(clone) == built_from(clone)


def test_an_archive_names_its_own_commit_even_inside_another_repository(clone):
    archived = commit(clone)
    run(clone, "git", "archive", "--prefix=unpacked/", "--output=../source.tar", "HEAD")
    run(clone, "tar", "xf", "../source.tar")
    assert commit(clone) != archived == built_from(clone / "unpacked")


def test_a_bare_copy_names_only_the_commit_that_it_is_given(clone):
    commit(clone)
    shutil.copytree(clone / "crates", clone / "copy/crates")
    assert built_from(clone / "copy") == ""
    assert built_from(clone / "copy", SOURCE_COMMIT="0123456789abcdef") == "01234567"


@pytest.mark.parametrize("is_packed", [False, True])
def test_the_files_that_an_image_is_built_from_name_the_commit(clone, tmp_path, is_packed):
    head, context = commit(clone), tmp_path / "context"
    if is_packed:
        run(clone, "git", "pack-refs", "--all")
    lines = (ROOT / ".dockerignore").read_text().splitlines()
    kept = [it[1:] for it in lines if it.startswith("!") and (clone / it[1:]).exists()]
    (context / ".git/objects").mkdir(parents=True)
    run(clone, "cp", "-r", "--parents", *kept, context)
    assert built_from(context) == head


def test_the_program_its_nodes_and_the_plug_in_have_one_number(nodes):
    version = quillpath("--version").stdout.split()[1]
    assert re.fullmatch(rf"{THIS}(\+[0-9a-f]{{8}})?", version)
    assert f'RELEASE = "{THIS}"' in (ROOT / "plugins/vllm/quillpath_vllm/scheduler.py").read_text()
    router, _, _ = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    assert [it["version"] for it in router.call("/status").json()["nodes"]] == [version] * 2
    shown = f"{version} on every node"
    eventually(lambda: shown in quillpath("status", "--admin", router.admin).stdout, "the version")


LOOKS_UP = """
mod name_lookup;
fn main() {
    name_lookup::use_only_built_in_sources();
    let mut found = std::net::ToSocketAddrs::to_socket_addrs("listed:80").unwrap();
    print!("{} {}", found.next().unwrap(), std::env::home_dir().unwrap().display());
}
"""


def test_a_static_binary_loads_none_of_the_hosts_plug_ins_for_names(tmp_path):
    """The real module is in a small program, since a static build of all takes minutes."""
    shutil.copy(ROOT / "crates/quillpath/src/name_lookup.rs", tmp_path)
    files = {
        "main.rs": LOOKS_UP,
        "fatal.c": "__attribute__((constructor)) void load(void) { __builtin_trap(); }",
        "nsswitch.conf": "hosts: fatal files\npasswd: fatal files\n",
        "hosts": "127.0.0.7 listed\n",
        "passwd": "root:x:0:0::/at-home:/bin/sh\n",
    }
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    run(tmp_path, "rustc", "--edition=2024", "-Ctarget-feature=+crt-static", "main.rs")
    run(tmp_path, "cc", "-shared", "-nostdlib", "-o", "libnss_fatal.so.2", "fatal.c")
    mount = "for it in nsswitch.conf hosts passwd; do mount --bind $it /etc/$it; done"
    script = f"{mount}; env -u HOME LD_LIBRARY_PATH=. ./main"
    assert run(tmp_path, "unshare", "-rm", "sh", "-ec", script) == "127.0.0.7:80 /at-home"
