"""Stand-ins take the place of engines only if they are asked for."""

import shutil

from cluster import up
from test_config import listing, run


def test_an_empty_list_of_engines_is_refused_unless_stand_ins_are_asked_for(tmp_path):
    (file := tmp_path / "up.toml").write_text('dir = "cluster"\nport = 0\nengines = []\n')
    for command in (["check", "up"], ["up"]):
        refused = run(*command, "--config", file)
        assert refused.returncode == 1 and "list of engines is empty" in refused.stderr
    assert not (tmp_path / "cluster").exists()
    assert run("check", "up", "--config", file, "--workers", 1).returncode == 0


def test_stand_ins_take_an_engines_name_only_if_they_are_asked_for(nodes):
    (file := nodes.folder / "engines.toml").write_text(listing(nodes.engine()))
    with up("--config", file) as cluster:
        [model] = cluster.routers[0].call("/status").json()["models"]
        cluster.launcher.terminate(), cluster.launcher.wait(60)
        folder = shutil.copytree(cluster.folder, nodes.folder / "cluster")
    flags = ["--dir", folder, "--port", 0, "--model", model]
    for command in (["check", "up"], ["up"]):
        refused = run(*command, *flags)
        assert refused.returncode == 1 and "engines have served" in refused.stderr
    assert run("check", "up", *flags, "--workers", 1).returncode == 0
