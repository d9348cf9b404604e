"""An operator can see who used what, and can keep a tenant to some models."""

import bisect
import csv
import gzip
import io
import json

import pytest
from clients import quillpath
from cluster import eventually, request
from tenancy import cached, list_keys, send, takes, tenant

PROMPT = list(range(1, 101))


def serve(nodes):
    router = nodes.router()
    nodes.worker(), nodes.ready()
    return router, nodes.folder / f"{router.name}.requests"


def usage(*arguments):
    done = quillpath("usage", "--csv", *arguments)
    assert done.returncode == 0, done
    return list(csv.reader(io.StringIO(done.stdout)))[1:], done.stderr


def line(day="2027-01-05", outcome="answered", **fields):
    sources = {"fast": 1, "peer": 2, "store": 4, "computed": 8}
    usual = {"time": f"{day}T11:52:10.214Z", "tenant": "acme", "model": "coder"}
    counts = {"outcome": outcome, "prompt_tokens": sources, "output_tokens": 16}
    return json.dumps(usual | counts | fields).encode() + b"\n"


def test_a_routers_log_is_summed_by_key_and_user_in_every_api(nodes):
    first = tenant(nodes, "add", "acme", "--key-name", "laptop")
    second = tenant(nodes, "rotate", "acme", "--keep-old", "--key-name", "ci")
    router, log = serve(nodes)
    for key, user in [(first, "ann"), (first, "ann"), (second, "bob")]:
        assert send(router, key, PROMPT, 3, user=user).status == 200
    day = json.loads(log.read_text().splitlines()[0])["time"][:10]
    assert usage("--by", "tenant,key,user,model", log)[0] == [
        ["acme", "ci", "bob", "stand-in", "1", "1", "0", "96", "4", "3"],
        ["acme", "laptop", "ann", "stand-in", "2", "2", "0", "96", "104", "6"],
    ]
    table = [it.split() for it in quillpath("usage", log).stdout.splitlines()]
    assert table[0][:5] == ["tenant", "key", "model", "day", "requests"]
    assert ["acme", "laptop", "stand-in", day] in [it[:4] for it in table]
    turns = [{"role": role, "content": "word " * 900} for role in ["user", "assistant"] * 9]
    for count, user in [(13, "cy"), (15, "di"), (17, "ed")]:
        named = {"messages": turns[:count], "metadata": {"user_id": user}}
        assert send(router, first, None, path="/v1/messages", **named).status == 200
    send(router, first, None, path="/v1/responses", input="hi", safety_identifier="flo")
    assert [it[0] for it in usage("--by", "user", log)[0]] == [
        "ann",
        "bob",
        "cy",
        "di",
        "ed",
        "flo",
    ]
    assert first not in log.read_text()


def test_an_adapter_is_counted_apart_from_its_model(nodes):
    router = nodes.router("--model-alias", "claude=coder")
    nodes.bridge(nodes.engine(model="coder", adapters=["sql"])), nodes.ready()
    for model in ("coder", "claude", "sql"):
        assert send(router, "any", PROMPT, model=model).status == 200
    rows, _ = usage("--by", "model", nodes.folder / f"{router.name}.requests")
    assert [it[:2] for it in rows] == [["coder", "2"], ["sql", "1"]]


def test_load_sends_with_named_keys(nodes):
    list_keys(nodes, acme='keys = [{ key = "sk-1", name = "laptop" }]')
    tenant(nodes, "add", "other")
    router, log = serve(nodes)
    trace = nodes.folder / "trace"
    trace.write_text(
        '{"timestamp": 0, "tenant": "acme", "segments": [[1, 99]], "output_length": 1}'
    )
    flags = ["--url", router.url, "--workers=1", "--profile=light", "--tenants", nodes.tenants]
    assert quillpath("load", "--trace", trace, *flags).returncode == 0
    assert usage("--by", "key", log)[0][0][0] == "laptop"
    tenant(nodes, "hash")
    assert "a hash cannot be sent" in quillpath("load", "--trace", trace, *flags).stderr


def test_a_named_key_keeps_its_cache_outlasts_a_typo_and_passes_its_name_on(nodes):
    list_keys(nodes, acme=["sk-a", "sk-b", "sk-c"])
    router, log = serve(nodes)
    cached(router, "sk-a", PROMPT)
    named = 'keys = [\n{ key = "sk-a", name = "one" },\n{ name = "two", key = "sk-b" },\n"sk-c"]'
    list_keys(nodes, acme=named.replace('"sk-c"', "") + "\nweigth = 2")
    eventually(lambda: not takes(router, "sk-c"), "the bad file to be read")
    assert takes(router, "sk-a") and takes(router, "sk-b")
    list_keys(nodes, acme=named)
    key = tenant(nodes, "rotate", "acme", "--only", "two")
    eventually(lambda: takes(router, key), "the new key")
    assert takes(router, "sk-a") and takes(router, "sk-c") and not takes(router, "sk-b")
    assert cached(router, key, PROMPT) == 96
    assert json.loads(log.read_text().splitlines()[-1])["key"] == "two"


@pytest.mark.parametrize(
    "settings",
    [
        'keys = [{ key = "sk-secret" }]',
        'keys = [{ key = "sk-secret", name = "my sk-secret" }]',
        'keys = [{ key = "sk-secret", name = "a", models = [] }]',
        'keys = ["sk-secret"]\nmodels = "coder"',
    ],
)
def test_a_mistake_in_a_name_or_in_models_is_placed_and_shows_no_key(nodes, settings):
    list_keys(nodes, acme=settings)
    done = quillpath("tenant", "check", "--tenants", nodes.tenants)
    assert done.returncode == 1 and "line " in done.stderr and "sk-secret" not in done.stderr


def test_a_tenants_models_include_their_other_served_names(nodes):
    list_keys(nodes, acme='keys = ["a"]\nmodels = ["coder"]')
    router = nodes.router()
    listed = [{"id": it, "root": "/coder", "owned_by": "vllm"} for it in ("coder", "latest")]
    listed += [{"id": "sql", "root": "/sql", "parent": "coder", "owned_by": "vllm"}]
    engine = nodes.engine(on_get=lambda it: it.path == "/v1/models" and it.reply({"data": listed}))
    nodes.bridge(engine), nodes.ready()
    models = request(f"{router.url}/v1/models", None, {"x-api-key": "a"}).json()["data"]
    assert {it["id"] for it in models} == {"coder", "latest"}
    assert [send(router, "a", [1], model=it).status for it in ("latest", "sql")] == [200, 403]


def test_a_tenant_that_is_kept_to_some_models_neither_uses_nor_sees_others(nodes):
    list_keys(nodes, acme='keys = ["a"]\nmodels = ["coder"]', other=["o"])
    router = nodes.router("--model-alias", "claude=coder", "--model-alias", "gpt=secret")
    engines = [nodes.engine(model=name) for name in ("coder", "secret")]
    [nodes.bridge(engine) for engine in engines], nodes.ready()

    def listed(key):
        models = request(f"{router.url}/v1/models", None, {"x-api-key": key}).text
        return {it["id"] for it in json.loads(models)["data"]}

    assert listed("a") == {"coder", "claude"} and len(listed("o")) == 4
    assert [send(router, "a", [1], model=it).status for it in ("coder", "claude")] == [200, 200]
    chat = {"messages": [{"role": "user", "content": "hi"}]}
    paths = ["/v1/chat/completions", "/v1/messages", "/v1/messages/count_tokens", "/tokenize"]
    asks = [(it, chat) for it in paths]
    asks += [(it, {"input": "hi"}) for it in ("/v1/responses", "/v1/embeddings")]
    for path, body in asks:
        for model in ("secret", "gpt", "missing"):
            answer = send(router, "a", None, path=path, model=model, **body)
            assert answer.status == 403 and "only these models: coder" in answer.body, path
    assert not engines[1].seen and send(router, "o", [1], model="secret").status == 200


SAVED = {
    "plain": lambda it: it,
    "windows": lambda it: b"\xef\xbb\xbf" + it.replace(b"\n", b"\r\n\r\n").rstrip(),
    "only-cr": lambda it: it.replace(b"\n", b"\r"),
    "local-times": lambda it: it.replace(b"06T11:52:10.214Z", b"05T23:52:10.214-12:00"),
    "gzip": lambda it: gzip.compress(it[:99]) + gzip.compress(it[99:]),
}


@pytest.mark.parametrize("form", SAVED)
def test_a_log_gives_the_same_sums_however_it_was_saved(tmp_path, form):
    log = tmp_path / "log"
    log.write_bytes(SAVED[form](line() + line(outcome="busy") + line("2027-01-06", key="é")))
    first = ["acme", "", "coder", "2027-01-05", "2", "1", "1", "14", "16", "32"]
    second = ["acme", "é", "coder", "2027-01-06", "1", "1", "0", "7", "8", "16"]
    assert usage(log) == ([first, second], "")


def test_damaged_lines_are_counted_and_hide_no_others(tmp_path):
    damaged = [line()[:50] + b"\n", b"\xff\n", b"x" * (3 << 20) + b"\n", line("today"), b"\0" * 99]
    log = tmp_path / "log"
    log.write_bytes(line() + line().join(damaged) + line() + line()[:-9])
    [row], errors = usage(log)
    assert row[4] == "6" and f"{log}: 6. The first is line 2." in errors


@pytest.mark.parametrize("odd", [{"outcome": "ok"}, {"time": "2027-01-05T11:52:10"}], ids=str)
def test_a_line_whose_outcome_or_zone_is_unknown_is_damaged(tmp_path, odd):
    log = tmp_path / "log"
    log.write_bytes((line() + line(**odd)).replace(b"\n", b"\r\n"))
    [row], errors = usage(log)
    assert row[4] == "1" and f"{log}: 1. The first is line 2." in errors


def test_a_file_that_cannot_be_summed_is_named_and_nothing_is_printed(tmp_path):
    good, bad = tmp_path / "good", tmp_path / "bad"
    good.write_bytes(line())
    files = [line().decode().encode("utf-16"), b"a,b\n1,2\n", gzip.compress(line() * 9)[:-12]]
    for contents in files:
        bad.write_bytes(contents)
        done = quillpath("usage", good, bad)
        assert done.returncode == 1 and str(bad) in done.stderr and not done.stdout
    assert "twice" in quillpath("usage", good, good).stderr


def test_no_name_is_a_formula_in_a_spreadsheet_or_a_command_in_a_terminal(tmp_path):
    names, log = ["=1+1", "+a", "-2", "@b", "\t=c", " =d", "'e"], tmp_path / "log"
    log.write_bytes(b"".join(line(user=it) for it in [*names, 'a;"b",\n\x1b[2J']))
    rows, _ = usage("--by", "user", log)
    guarded = {"'" + it.replace("\t", "\t'") for it in names}
    assert {it[0] for it in rows} == guarded | {'a;"b",\n\x1b[2J'}
    assert "\x1b" not in quillpath("usage", "--by", "user", log).stdout


SLIPS = {
    '{ key = "sk-a", nmae = "one" }': True,
    '{ kye = "sk-a", name = "one" }': True,
    '{ key = "sk-a, name = "one" }': True,
    '{ key = sk-a", name = "one" }': True,
    '{ name = "#1", key = "sk-a }': True,
    '{ key = "sk-a", name = "one"': True,
    'key = "sk-a", name = "one" }': True,
    '{ key = "sk-a", name = "one", models = ["coder"] }': True,
    '{ key = "sk-new", name = "one", old = "sk-a" }': True,
    '{ key = "sk-new", name = "sk-a" }': False,
    '# { key = "sk-a", name = "one" }': False,
}


def test_a_slip_in_a_named_key_revokes_just_the_keys_that_have_gone(nodes):
    def listing(first, *more):
        keys = [first, '{ key = "sk-b", name = "two" }', '"sk-c"', *more]
        return "keys = [\n" + ",\n".join(keys) + "\n]"

    good = listing('{ key = "sk-a", name = "one" }', '"sk-gone"')
    list_keys(nodes, acme=good)
    router, _ = serve(nodes)
    working = {}
    for slip in SLIPS:
        list_keys(nodes, acme=good, other=["sk-d"])
        eventually(lambda: takes(router, "sk-gone") and takes(router, "sk-d"), "the good file")
        list_keys(nodes, acme=listing(slip) + "\nweigth = 2", other=["sk-d"])
        eventually(lambda: not takes(router, "sk-gone"), "the bad file")
        working[slip] = "".join(it for it in "abcd" if takes(router, f"sk-{it}"))
    assert working == {slip: "a" * stays + "bcd" for slip, stays in SLIPS.items()}


def test_tries_in_several_cells_count_as_one_request_in_any_order(tmp_path):
    def tried(number, from_token, request=1):
        return line(cell_try={"request": [0, request], "number": number, "from_token": from_token})

    lines = [tried(0, 0), tried(2, 5), tried(3, 12), tried(0, 0, request=2)]
    for order in (lines, lines[::-1]):
        (log := tmp_path / "log").write_bytes(b"".join(order))
        assert usage("--by=tenant", log)[0] == [["acme", "2", "2", "0", "14", "32", "44"]]


def test_a_line_that_is_repeated_in_any_file_is_billed_once(tmp_path):
    place, nothing = {"request": [0, 1], "from_token": 0}, {"fast": 0, "peer": 0, "store": 0}
    refusal = line(outcome="busy", id="a", prompt_tokens=nothing | {"computed": 0}, output_tokens=0)
    lines = [line(id="a", total_ms=it) for it in (1.001, 1.002)] + [refusal]
    lines += [line(id="b", cell_try=place | {"number": it}) for it in (0, 1)]
    (log := tmp_path / "log").write_bytes(b"".join(lines))
    (rotated := tmp_path / "rotated").write_bytes(gzip.compress(SAVED["windows"](b"".join(lines))))
    assert usage("--by=tenant", log) == ([["acme", "4", "3", "1", "21", "32", "48"]], "")
    rows, errors = usage("--by=tenant", rotated, log)
    assert rows == [["acme", "5", "3", "2", "21", "32", "48"]] and "left out: 4." in errors


def test_a_log_of_any_length_is_summed_without_temporary_files(tmp_path, monkeypatch):
    def outgrows_memory(count):
        (log := tmp_path / "log").write_bytes(line(id="a") * count)
        [row], errors = usage("--by=tenant", log)
        assert row[1] == str(count if "counts twice" in errors else 1)
        return "counts twice" in errors

    monkeypatch.setenv("TMPDIR", str(tmp_path / "absent"))
    # Equal lines share one temporary file. The search ends at the first line that needs it.
    assert 2 < bisect.bisect(range(1 << 16), False, lo=2, key=outgrows_memory) < 1 << 16


def test_over_half_a_million_tries_need_no_temporary_files(tmp_path, monkeypatch):
    place = {"request": [1_111_111_111, 4_000_000_000], "number": 0, "from_token": 0}
    first = line(id="a", cell_try=place)
    with (log := tmp_path / "log").open("wb") as file:
        file.writelines(first.replace(b"1111111111", b"%d" % (10**9 + it)) for it in range(650_000))
    monkeypatch.setenv("TMPDIR", str(tmp_path / "absent"))
    [row], errors = usage("--by=tenant", log)
    log.unlink()
    assert (row[1], errors) == ("650000", "")


def test_a_last_try_that_was_refused_unread_keeps_a_requests_user_hits_and_output(tmp_path):
    def tries(request, user, from_token):
        place = {"request": [0, request], "number": 0, "from_token": 0}
        nothing = dict.fromkeys(["fast", "peer", "store", "computed"], 0)
        refusal = {"model": None, "prompt_tokens": nothing, "output_tokens": 0}
        refusal["cell_try"] = place | {"number": 2, "from_token": from_token}
        return line(user=user, cell_try=place) + line(outcome="no_worker", **refusal)

    (log := tmp_path / "log").write_bytes(tries(1, "streamed", 40) + tries(2, "whole", 0))
    assert usage("--by=user", log)[0] == [
        ["streamed", "1", "0", "0", "7", "8", "40"],
        ["whole", "1", "0", "1", "7", "8", "0"],
    ]


def test_days_are_chosen_with_both_ends_and_a_request_counts_on_one_of_them(tmp_path):
    place = {"request": [0, 1], "from_token": 0}
    lines = [line(f"2027-01-0{day}", key="ci", person=f"p{day}") for day in (4, 5, 6)]
    lines += [line("2027-01-07", "failed", key="ci", cell_try=place | {"number": 0})]
    lines += [line("2027-01-08", key="ci", cell_try=place | {"number": 1})]
    (log := tmp_path / "log").write_bytes(b"".join(lines))

    def requests(*flags):
        return {it[0]: int(it[1]) for it in usage("--by", "person", *flags, log)[0]}

    assert requests("--since", "2027-01-05", "--until", "2027-01-06") == {"p5": 1, "p6": 1}
    assert requests("--until", "2027-01-07") == {"p4": 1, "p5": 1, "p6": 1, "ci": 0}
    assert requests("--since", "2027-01-08") == {"ci": 1}
    assert requests("--since", "2028-01-01") == {}
    for day in ["01/02/2027", "2027-02-30", "2027-01-05T10:00", "2027-01-09"]:
        done = quillpath("usage", "--since", day, "--until", "2027-01-08", log)
        assert done.returncode and "--since" in done.stderr and not done.stdout
