"""Mistakes get an error that names their cause."""

import subprocess

import pytest
from clients import KEYS, bearer, complete
from cluster import binary, eventually, request


@pytest.mark.parametrize(
    ("body", "headers", "status", "cause"),
    [
        (b'{"prompt": [1, 2', bearer(), 400, "not valid JSON"),
        ({"model": "gpt", "prompt": "a"}, bearer(), 404, "`gpt` does not exist"),
        ({"prompt": "a"}, {"authorization": "Bearer wrong"}, 401, "belongs to no tenant"),
        ({"prompt": "a"}, {}, 401, "no API key"),
        ({"prompt": [1] * 262_145}, bearer(), 400, "262144 tokens"),
        ({"prompt": "a" * 2**24}, bearer(), 413, "16 MiB"),
        ({"prompt": ""}, bearer(), 400, "empty"),
        ({"prompt": "a", "n": 2}, bearer(), 400, "`n`"),
    ],
    ids=["json", "model", "wrong key", "no key", "tokens", "bytes", "empty", "n"],
)
def test_a_bad_request_is_told_its_cause(router, body, headers, status, cause):
    response = request(f"{router.url}/v1/completions", body, headers)
    assert response.status == status
    assert cause in response.json()["error"]["message"]


def failure(*argv):
    run = subprocess.run([binary(), *map(str, argv)], capture_output=True, text=True, timeout=60)
    assert run.returncode != 0
    return run.stderr


@pytest.mark.parametrize("flag", ["--wrokers=2", "--workers=many", "--speed=0", "--profile=huge"])
def test_a_bad_flag_is_named(tmp_path, flag):
    assert flag.split("=")[0] in failure("up", "--dir", tmp_path, flag)


def test_a_bad_tenants_file_is_named_with_its_line_and_without_its_keys(tmp_path):
    tenants = tmp_path / "tenants.toml"
    command = ["up", "--dir", tmp_path / "cluster", "--port", 0, "--store-blocks", 10_000]
    assert str(tenants) in failure(*command, "--tenants", tenants)
    tenants.write_text('[tenants.acme]\nkeys = "sk-secret"\n')
    message = failure(*command, "--tenants", tenants)
    assert f"{tenants}: line 2" in message
    assert "sk-secret" not in message


def test_a_new_tenant_is_served_without_a_restart_and_no_key_is_logged(cluster, router):
    with (cluster.folder / "tenants.toml").open("a") as tenants:
        tenants.write('[tenants.initech]\nkeys = ["sk-initech-1"]\n')
    newcomer = {"authorization": "Bearer sk-initech-1"}
    eventually(lambda: complete(router, "a", headers=newcomer).status == 200, "the reload")
    logs = "".join(log.read_text() for log in cluster.folder.rglob("*.log"))
    assert "reloaded the tenants file" in logs
    assert not any(key in logs for key in [*KEYS.values(), "sk-initech-1"])
