"""No key or password is printed, and no client's text runs in a spreadsheet."""

import csv
import io
import secrets

import pytest
from clients import quillpath
from cluster import eventually
from fleet import metric
from tenancy import list_keys, send, takes, tenant
from test_traces import Receiver, traced
from test_usage import line

PASSWORD = "correct-horse"


def test_a_key_that_is_moved_out_of_its_tenants_keys_stops_even_in_a_bad_file(nodes):
    list_keys(nodes, acme=["sk-a", "sk-b", "sk-c"], other=["sk-o"])
    router = nodes.router().answers("/ready")
    list_keys(nodes, acme="keys = ['sk-a']\nrevoked_keys = ['sk-b']", other=["sk-o", "sk-c"])
    eventually(lambda: metric(router, "tenants_file_bad"), "the edit")
    assert [it for it in "abco" if takes(router, f"sk-{it}")] == ["a", "o"]


def test_a_key_does_not_become_a_tenants_name(nodes):
    list_keys(nodes, acme=["sk-plain-key"])
    keys = ["sk-plain-key", tenant(nodes, "add", "globex"), f"sk-{secrets.token_hex(24)}"]
    for _ in range(2):
        before = nodes.tenants.read_text()
        for key in keys:
            done = quillpath("tenant", "add", key, "--tenants", nodes.tenants)
            assert done.returncode == 1 and key not in done.stdout + done.stderr, done
        assert nodes.tenants.read_text() == before
        tenant(nodes, "hash")


@pytest.mark.parametrize("url", ["http://ops:{}@127.0.0.1:9", "http://ops:{}@a:99999", "ops:{}@a/"])
def test_no_command_prints_the_password_of_a_url(tmp_path, url):
    url, config = url.format(PASSWORD), tmp_path / "quillpath.toml"
    config.write_text(f'engines = ["{url}"]\n')
    for done in [
        quillpath("check", "up", "--config", config),
        quillpath("check", "up", "--engines", url),
        quillpath("check", "up", ENGINES=url),
        quillpath("check", "bridge", "--name=a", "--routers=127.0.0.1:9", "--engine", url),
        quillpath("check", "up", url),
    ]:
        assert (said := done.stdout + done.stderr) and PASSWORD not in said, done


def test_a_name_is_not_taken_for_a_password(nodes):
    list_keys(nodes, acme="keys = [{key = 'sk-a', name = 'sso:ann@example.com'}]")
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    assert send(router, "sk-a", [1]).status == 200
    eventually(lambda: nodes.logged(router), "the request's line")
    log = nodes.folder / f"{router.name}.requests"
    assert "sso:ann@example.com" in quillpath("request", nodes.logged(router)[0]["id"], log).stdout


@pytest.mark.parametrize("protocol", ["http/protobuf", "grpc"])
def test_no_level_of_the_log_has_the_password_of_the_traces_receiver(nodes, protocol):
    receiver = Receiver(nodes, protocol)
    variables = {
        name: it.replace("://", f"://ops:{PASSWORD}@") for name, it in receiver.environment.items()
    }
    router, _ = nodes.router("--log=trace", env=variables), nodes.worker()
    nodes.ready()
    assert traced(router, [1])[1].status == 200
    eventually(lambda: receiver.batches or "export" in router.log().lower(), "a batch")
    router.stop()
    assert not [it for it in router.log().splitlines() if PASSWORD in it]


@pytest.mark.parametrize("delimiter", ",;\t")
def test_no_cell_of_a_bill_is_a_formula_wherever_a_spreadsheet_parts_them(tmp_path, delimiter):
    users = [f"a{gap}{sign}1;" for gap in (";", "\t", "\n", "\r", '; "', ';"') for sign in "=+-@"]
    (log := tmp_path / "log").write_bytes(b"".join(line(user=it) for it in users))
    text = quillpath("usage", "--by=tenant,user", "--csv", log).stdout
    rows = list(csv.reader(io.StringIO(text), delimiter=delimiter))
    assert text.count("acme") == len(users)
    assert not [it for row in rows for it in row if it.lstrip().startswith(tuple("=+-@"))]
