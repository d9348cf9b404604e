"""The Helm chart: what it renders, what it refuses, and its life on a real API server."""

import json
import os
import re
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest
import yaml
from cluster import ROOT, binary, eventually
from fleet import own_host
from kube import CHART, NAMESPACE, ApiServer, Refused, encoded, helm, needs, render

pytestmark = needs("helm")
with_server = needs("etcd", "kube-apiserver")

OWN_SECRETS = {
    "clusterId": "0123456789abcdef" * 2,
    "secrets": {"cluster": "nodes", "admin": "nodes", "block": "blocks"},
    "tenants": {"existingSecret": "tenants"},
}
MONITORING = {"namespaceSelector": {"matchLabels": {"team": "monitoring"}}}
EVERYTHING = {
    "image": {"repository": "registry.example:5000/quillpath", "pullSecrets": ["pull"]},
    "engines": {"selector": "app=vllm", "eventsPort": 5557, "replayPort": 5657, "seats": 64},
    "pools": {"small": {"selector": "app=llama", "namespace": "models", "keySecret": "llama"}},
    "routers": {
        "tokenizers": [{"model": "a/b", "volume": {"configMap": {"name": "b"}}, "subPath": "b"}],
        "args": ["--max-wait-s=60"],
        "requestLog": "/dev/stdout",
        "pod": {"labels": {"team": "ml"}, "nodeSelector": {"disk": "ssd"}},
    },
    "stores": {"replicas": 2, "copies": 2, "size": "2Ti", "storageClass": "fast"},
    "plugin": {"enabled": True, "model": "Qwen/Qwen3-8B", "args": ["--tool-call-parser", "hermes"]},
    "serviceMonitor": {"enabled": True, "labels": {"release": "prometheus"}},
    "alerts": {"enabled": True, "labels": {"release": "prometheus"}},
    "dashboard": {"enabled": True},
    "networkPolicy": {"enabled": True, "admins": [MONITORING]},
    "httpRoute": {"enabled": True, "parentRefs": [{"name": "edge"}], "hostnames": ["llm.example"]},
    "autoscaling": {
        "enabled": True,
        "prometheus": "http://prometheus.monitoring:9090",
        "authenticationRef": "prometheus",
        "targets": [
            {"minReplicas": 2, "maxReplicas": 8},
            {"name": "vllm", "model": "coder", "minReplicas": 1, "maxReplicas": 4},
        ],
    },
}
CELL = {
    "cell": {"name": "a", "region": "eu", "zone": "eu-1a", "peers": ["b:8002"], "copies": True},
}


def pods(objects):
    return {name: it["spec"]["template"] for (_, name), it in objects.items() if is_workload(it)}


def is_workload(it):
    return it["kind"] in ("Deployment", "StatefulSet")


def flags(container):
    return dict(it.partition("=")[::2] for it in container["args"])


def test_the_chart_is_this_releases_and_passes_helms_lint():
    version = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
    chart = yaml.safe_load((CHART / "Chart.yaml").read_text())
    assert chart["version"] == chart["appVersion"] == version
    helm("/dev/null", "lint", "--strict", CHART, values=EVERYTHING | OWN_SECRETS)


def test_the_program_has_every_flag_and_variable_that_its_containers_are_given():
    values = EVERYTHING | OWN_SECRETS | {"secrets": OWN_SECRETS["secrets"] | {"linkTls": "tls"}}
    for pod in pods(render(values | CELL)).values():
        (container,) = pod["spec"]["containers"]
        role, *given = flags(container)
        variables = (it["name"].removeprefix("QUILLPATH_") for it in container["env"])
        given += ["--" + it.lower().replace("_", "-") for it in variables]
        usage = subprocess.check_output([binary(), role, "-h"], text=True)
        assert set(given) <= set(re.findall(r"(?m)^ +(--[-a-z]+)", usage))


def test_bridges_are_told_the_label_that_has_their_pods_roles():
    engines = {"selector": "app=vllm", "roleLabel": "llm-d.ai/role"}
    containers = (
        it["spec"]["containers"][0]
        for it in pods(render({"engines": engines} | OWN_SECRETS)).values()
    )
    (bridge,) = (it for it in map(flags, containers) if "bridge" in it)
    assert bridge["--engine-role-label"] == "llm-d.ai/role"


def test_a_version_is_the_revision_that_the_engines_pods_load():
    commit = "b968826d9c46dd6066d109eabc6255188de91218"
    values = {"engines": {"selector": "app=vllm", "revision": commit}}
    values["plugin"] = {"enabled": True, "model": "Qwen/Qwen3-8B", "revision": commit}
    specs = {name: it["spec"] for name, it in pods(render(values | OWN_SECRETS)).items()}
    found, own = (flags(specs[f"quillpath-{it}"]["containers"][0]) for it in ("bridge", "engine"))
    assert found["--weights-version"] == own["--weights-version"] == commit
    assert found["--engine-selector"] == f"app=vllm,quillpath/revision={commit}"
    assert flags(specs["quillpath-engine"]["initContainers"][1])["--revision"] == commit
    assert "--weights-version" not in str(render(EVERYTHING | OWN_SECRETS))


def test_a_cell_keeps_to_its_zone_and_its_copies_to_different_nodes():
    specs = [it["spec"] for it in pods(render(EVERYTHING | OWN_SECRETS | CELL)).values()]
    assert all(it["nodeSelector"]["topology.kubernetes.io/zone"] == "eu-1a" for it in specs)
    by_role = {it["containers"][0]["name"]: it for it in specs}
    assert by_role["router"]["nodeSelector"]["disk"] == "ssd"
    wanted = {"--cell": "a", "--region": "eu", "--cell-peers": "b:8002", "--cell-copies": ""}
    assert wanted.items() <= flags(by_role["router"]["containers"][0]).items()
    assert flags(by_role["store"]["containers"][0])["--store-copies"] == "2"
    assert by_role["store"]["affinity"]["podAntiAffinity"]
    with pytest.raises(Refused, match="the same in every cell"):
        render(CELL)


def test_every_pod_has_a_budget_and_the_time_to_finish_its_work():
    stores = {"replicas": 1, "handoverSeconds": 900}
    objects = render(EVERYTHING | OWN_SECRETS | {"drainSeconds": 600, "stores": stores})
    assert len(pods(objects)) == 5
    for name, pod in pods(objects).items():
        given = flags(pod["spec"]["containers"][0])
        work = int(given.get("--drain-s") or given["--handover-s"])
        assert work == (900 if "store" in given else 600)
        assert pod["spec"]["terminationGracePeriodSeconds"] > work + 10
        chosen = objects["PodDisruptionBudget", name]["spec"]["selector"]["matchLabels"].items()
        covered = [
            at for at, it in pods(objects).items() if chosen <= it["metadata"]["labels"].items()
        ]
        assert covered == [name]


def test_each_container_mounts_only_the_secrets_that_it_needs():
    def files(pod):
        mounted = {it["name"] for it in pod["spec"]["containers"][0]["volumeMounts"]}
        volumes = [it for it in pod["spec"]["volumes"] if it["name"] in mounted]
        return set(re.findall(r'"key": "([^"]+)"', json.dumps(volumes))) - {"admin.token"}

    assert {name: files(it) for name, it in pods(render(EVERYTHING | OWN_SECRETS)).items()} == {
        "quillpath-router": {"cluster.secret", "tenants.toml"},
        "quillpath-bridge": {"cluster.secret"},
        "quillpath-bridge-small": {"cluster.secret", "api-key"},
        "quillpath-engine": {"cluster.secret", "block.secret"},
        "quillpath-store": set(),
    }
    values = EVERYTHING | OWN_SECRETS | {"secrets": OWN_SECRETS["secrets"] | {"store": "stores"}}
    store = pods(render(values))["quillpath-store"]["spec"]
    assert "stores" in json.dumps(store["volumes"]) and "whole" not in json.dumps(store)


def test_only_stores_are_migrated_past_a_change_of_secret_and_only_on_request():
    def excused(**stores):
        found = pods(render(OWN_SECRETS | {"stores": {"replicas": 1} | stores}))
        firsts = {name: it["spec"].get("initContainers", [{}])[0] for name, it in found.items()}
        return [name for name in firsts if "--missed-secret-change" in firsts[name].get("args", [])]

    assert excused() == [] and excused(missedSecretChange=True) == ["quillpath-store"]


def test_the_plug_ins_engine_and_its_bridge_agree():
    pod = pods(render(EVERYTHING | OWN_SECRETS))["quillpath-engine"]["spec"]
    (copier, engine), bridge = pod["initContainers"], flags(pod["containers"][0])
    given = flags(engine)
    events, transfer = (json.loads(given[f"--kv-{it}-config"]) for it in ("events", "transfer"))
    assert bridge["--engine"] == f"http://127.0.0.1:{given['--port']}"
    assert bridge["--engine-seats"] == given["--max-num-seqs"]
    assert bridge["--engine-events"] == events["endpoint"]
    assert bridge["--engine-replay"] == events["replay_endpoint"]
    assert bridge["--engine-socket"] == transfer["kv_connector_extra_config"]["socket"]
    copied = f" {copier['command'][2][1:]}/{transfer['kv_connector_module_path']} "
    assert copied in (ROOT / "scripts/image-files").read_text()
    tried = (ROOT / "docs/engines.md").read_text().split("## What was tried")[1]
    assert f"vLLM {engine['image'].split(':v')[1]}," in tried


def test_a_host_tier_of_any_size_chooses_its_connector():
    values = EVERYTHING | OWN_SECRETS | {"plugin": EVERYTHING["plugin"] | {"hostTierGiB": 200}}
    _, engine = pods(render(values))["quillpath-engine"]["spec"]["initContainers"]
    transfer = json.loads(flags(engine)["--kv-transfer-config"])
    module = ROOT / "plugins/vllm" / transfer["kv_connector_module_path"].replace(".", "/")
    assert f"class {transfer['kv_connector']}(Offloading" in module.with_suffix(".py").read_text()
    assert transfer["kv_connector_extra_config"]["cpu_bytes_to_use"] == 200 << 30


def test_a_new_release_or_more_routers_need_restart_no_engine():
    values = EVERYTHING | OWN_SECRETS | {"plugin": EVERYTHING["plugin"] | {"quillpathTag": "old"}}
    before = pods(render(values | {"image": {"tag": "old"}}))
    after = pods(render(values | {"image": {"tag": "new"}, "routers": {"replicas": 3}}))
    assert [name for name in before if before[name] == after[name]] == ["quillpath-engine"]


def test_keda_alone_sets_the_number_of_engines_by_this_releases_saturation():
    objects = render(EVERYTHING | OWN_SECRETS)
    assert "replicas" not in objects["Deployment", "quillpath-engine"]["spec"]
    assert ("Service", "quillpath-metrics") in objects
    for name, model in (("quillpath-engine", "Qwen/Qwen3-8B"), ("vllm", "coder")):
        spec = objects["ScaledObject", name]["spec"]
        series = f'{{namespace="{NAMESPACE}",service="quillpath-metrics",model="{model}"}}'
        assert spec["scaleTargetRef"]["name"] == name
        assert f"quillpath_saturation{series}" in spec["triggers"][0]["metadata"]["query"]


def test_each_role_takes_variables_and_volumes_and_routers_take_sidecars():
    def additions(name):
        return {
            "env": [{"name": "OTEL_SERVICE_NAME", "value": name}],
            "volumes": [{"name": name, "emptyDir": {}}],
            "volumeMounts": [{"name": name, "mountPath": f"/{name}"}],
        }

    values = {f"{role}s": additions(role) for role in ("router", "bridge", "store")}
    values["routers"]["sidecars"] = [{"name": "shipper", "image": "shipper"}]
    values["stores"]["replicas"] = 1
    specs = {
        it["spec"]["containers"][0]["name"]: it["spec"]
        for it in pods(render(values | OWN_SECRETS)).values()
    }
    assert len(specs) == 3
    for role, spec in specs.items():
        found = spec["containers"][0] | {"volumes": spec["volumes"]}
        assert all(entry in found[field] for field, [entry] in additions(role).items())
    shipper = {"name": "shipper", "image": "shipper", "restartPolicy": "Always"}
    assert specs["router"]["initContainers"][-1] == shipper


def test_the_rules_and_the_dashboard_are_those_of_the_files():
    objects = render(EVERYTHING | OWN_SECRETS)
    rules, dashboard = (
        objects["PrometheusRule", "quillpath"],
        objects["ConfigMap", "quillpath-dashboard"],
    )
    assert rules["spec"] == yaml.safe_load((ROOT / "deploy/alerts.yml").read_text())
    assert rules["metadata"]["labels"]["release"] == "prometheus"
    assert dashboard["data"]["quillpath.json"] == (ROOT / "deploy/grafana.json").read_text()


def test_the_network_policy_covers_every_pod_and_opens_only_the_api_to_strangers():
    objects = render(EVERYTHING | OWN_SECRETS)
    policy = objects["NetworkPolicy", "quillpath"]["spec"]
    admitted = {it["ports"][0]["port"]: it.get("from") for it in policy["ingress"]}
    [ours] = admitted[8002]
    assert admitted == {8000: None, 8001: [ours, MONITORING], 8002: [ours]}
    for pod in pods(objects).values():
        for selector in (policy["podSelector"], ours["podSelector"]):
            assert selector["matchLabels"].items() <= pod["metadata"]["labels"].items()
        assert {it["containerPort"] for it in pod["spec"]["containers"][0]["ports"]} <= set(
            admitted
        )


def scaling(*targets):
    scaled = {"enabled": True, "prometheus": "http://prometheus", "targets": targets}
    return {"autoscaling": scaled, "serviceMonitor": {"enabled": True}}


MISTAKES = [
    ({"router": {"replicas": 3}}, "'router' not allowed"),
    ({"engines": {"selector": {"app": "vllm"}}}, "engines.selector"),
    ({"plugin": {"revision": "main"}}, "plugin.revision"),
    ({"engines": {"port": 80000}}, "engines.port"),
    ({"engines": {"replayPort": 5657}}, "engines.replayPort needs eventsPort"),
    ({"engines": {"tenant": "acme"}}, "engines.tenant needs tenantId"),
    ({"engines": {"tenant": "acme"}, "tenants": {}}, "which tenants.list lacks"),
    ({"pools": {"small": {"port": 8080}}}, "selector"),
    ({"pools": {"twin": {"selector": "quillpath/engine=quillpath"}}}, "the same engines"),
    ({"routers": {"replicas": 0}}, "routers.replicas"),
    ({"routers": {"args": ["--max-wait-s 60"]}}, "routers.args"),
    ({"stores": {"size": "100GB"}}, "stores.size"),
    ({"image": {"repository": "quillpath:0.2.0"}}, "image.repository"),
    ({"tenants": {"list": []}}, "tenants.list is empty"),
    ({"tenants": {"list": [{"name": "a"}, {"name": "a"}]}}, 'has "a" twice'),
    ({"tenants": {"list": [{"name": "a", "max_wait_s": 5}]}}, "max_wait_s"),
    ({"tenants": {"list": [{"name": "a", "weight": 1e-5}]}}, "weight"),
    ({"tenants": {"list": [{"name": "a", "open_requests": 2**32}]}}, "open_requests"),
    ({"tenants": {"list": [{"name": "a", "requests_per_minute": 2**32}]}}, "requests_per_minute"),
    ({"tenants": {"list": [{"name": "a", "keys": ["sk-1"]}]}}, "'keys' not allowed"),
    ({"tenants": {"list": [{"name": "a"}], "existingSecret": "b"}}, "not both"),
    ({"secrets": {"store": "stores"}}, "secrets.store needs secrets.cluster"),
    ({"plugin": {"enabled": True}}, "needs plugin.model"),
    ({"httpRoute": {"enabled": True}}, "needs httpRoute.parentRefs"),
    ({"routers": {"requestLog": "requests.log"}}, "routers.requestLog"),
    ({"alerts": {"enabled": True}}, "alerts.enabled needs serviceMonitor.enabled"),
    ({"networkPolicy": {"enabled": True}, "serviceMonitor": {"enabled": True}}, "your Prometheus"),
    ({"autoscaling": {"enabled": True}}, "needs autoscaling.prometheus"),
    (scaling({"minReplicas": 1, "maxReplicas": 2}), "needs a name and a model"),
    (scaling({"name": "a", "model": "b", "minReplicas": 0, "maxReplicas": 2}), "minReplicas"),
    (scaling({"name": "a", "model": "b", "minReplicas": 3, "maxReplicas": 2}), "above maxReplicas"),
    ({"clusterId": "production"}, "clusterId"),
    ({"clusterId": ""}, "every rendering would make new secrets"),
    ({"secrets": {}}, "every rendering would make new secrets"),
    ({"tenants": {}}, "every rendering would make new secrets"),
]


@pytest.mark.parametrize("values, words", MISTAKES)
def test_a_mistake_is_refused_by_name(values, words):
    with pytest.raises(Refused, match=words):
        render(OWN_SECRETS | values)


def test_the_values_in_the_documents_are_accepted():
    examples = re.findall(r"(?s)```yaml\n(.*?)```", (ROOT / "docs/kubernetes.md").read_text())
    examples = [it for it in map(yaml.safe_load, examples) if "containers" not in it]
    assert len(examples) > 3
    for values in examples:
        # Those that make keys get as far as the last check, which asks for a cluster.
        try:
            render(values)
        except Refused as refusal:
            assert "Helm cannot see the cluster" in str(refusal)


def test_the_guide_installs_and_upgrades_with_the_same_values():
    guide = (ROOT / "docs/kubernetes.md").read_text().replace("\\\n", " ")
    commands = re.findall(r"(?m)^helm (?:install|upgrade) .*", guide)
    given = [re.findall(r"--(?:set|values) \S+", it) for it in commands]
    assert given == [["--values values.yaml"]] * 2


@pytest.fixture
def api(tmp_path):
    with ApiServer(tmp_path, own_host()) as server:
        yield server


def listed_tenants(api, folder):
    """The tenants file, which the program must accept."""
    text = api.secret("quillpath-tenants-file")["tenants.toml"]
    (folder / "tenants.toml").write_text(text)
    subprocess.run([binary(), "tenant", "check", "--tenants", folder / "tenants.toml"], check=True)
    return tomllib.loads(text)["tenants"]


def engines_tenant(api):
    variables = api.call("GET", "configmaps/quillpath-tenant-of-engines")["data"]
    return variables["QUILLPATH_TENANT"], variables["QUILLPATH_TENANT_ID"]


@with_server
def test_secrets_outlast_upgrades_rollbacks_and_an_uninstall(api):
    names = ["cluster-secret", "admin-secret", "key-default", "tenants-file"]
    api.deploy({})
    made = {it: api.secret(f"quillpath-{it}") for it in names}
    assert made["cluster-secret"]["cluster.secret"] != made["admin-secret"]["admin.token"]
    steps = [
        lambda: api.deploy({"plugin": {"enabled": True, "model": "m"}}),
        lambda: api.helm("rollback", "quillpath", 1),
        lambda: api.deploy(OWN_SECRETS | {"clusterId": ""}),
        lambda: api.helm("rollback", "quillpath", 2),
        lambda: api.helm("uninstall", "quillpath"),
        lambda: api.deploy({"plugin": {"enabled": True, "model": "m"}}),
    ]
    for step in steps:
        step()
        made.setdefault("block-secret", api.secret("quillpath-block-secret"))
        assert all(made.values()) and made == {it: api.secret(f"quillpath-{it}") for it in made}


@with_server
def test_a_rollback_brings_back_no_key_and_hands_no_engine_over(api, tmp_path):
    api.deploy({})
    first = api.secret("quillpath-key-default")
    assert engines_tenant(api) == ("default", first["id"])

    limits = {"weight": 0.5, "priority": "batch", "computed_tokens_per_minute": 50_000_000}
    limits |= {"models": ["coder", "org/sql"], "term": 1_000_000}
    values = {"tenants": {"list": [{"name": "default"}, {"name": "acme", **limits}]}}
    values["engines"] = {"tenant": "acme"}
    api.add_secret(
        "quillpath-key-acme", {"id": "customer-7", "a": '\ufeffsk-"a\\\r\n', "b": "sk-b"}
    )
    api.call("PATCH", "secrets/quillpath-key-default", {"data": encoded({"key": "sk-rotated"})})
    api.deploy(values)
    api.helm("rollback", "quillpath", 1)
    assert listed_tenants(api, tmp_path) == {
        "default": {"id": first["id"], "keys": ["sk-rotated"]},
        "acme": {"id": "customer-7", "keys": ['sk-"a\\', "sk-b"], **limits},
    }
    assert engines_tenant(api) == ("acme", "customer-7")

    api.call("DELETE", "secrets/quillpath-key-acme")
    api.deploy(values)
    assert listed_tenants(api, tmp_path)["acme"]["id"] != "customer-7"
    assert engines_tenant(api) == ("acme", "customer-7")
    values["engines"]["group"] = "second"
    api.deploy(values)
    assert engines_tenant(api) == ("acme", api.secret("quillpath-key-acme")["id"])

    api.call("PATCH", "secrets/quillpath-key-acme", {"data": {"id": None}})
    with pytest.raises(Refused, match="quillpath-key-acme needs an id"):
        api.deploy(values)


@with_server
def test_the_chart_writes_only_files_that_routers_accept(api, tmp_path):
    most = {"name": "a", "weight": 1e9, "computed_tokens_per_minute": 2**32 - 1}
    most |= {f"{it}_per_day": 2**32 - 1 for it in ("requests", "computed_tokens", "output_tokens")}
    values = {"tenants": {"list": [most, {"name": "b", "weight": 1e-4}]}}
    api.deploy(values)
    own, good = api.secret("quillpath-key-b"), listed_tenants(api, tmp_path)
    for field, text in api.secret("quillpath-key-a").items():
        api.call("PATCH", "secrets/quillpath-key-b", {"data": encoded(own | {field: text})})
        with pytest.raises(Refused, match=f"the same {field} as one in quillpath-key-a"):
            api.deploy(values)
    assert listed_tenants(api, tmp_path) == good


def pod_of(api, workload):
    return api.call("GET", f"/apis/apps/v1/namespaces/{NAMESPACE}/{workload}")["spec"]["template"]


def routers_tenants(api):
    """The Secrets whose file a new router would read."""
    spec = pod_of(api, "statefulsets/quillpath-router")["spec"]
    (router,), sources = spec["containers"], spec["volumes"][0]["projected"]["sources"]
    path = flags(router).get("--tenants")
    for it in router.get("envFrom", []):
        variables = api.call("GET", f"configmaps/{it['configMapRef']['name']}")["data"]
        path = path or variables["QUILLPATH_TENANTS"]
    secrets = (it["secret"] for it in sources)
    return [it["name"] for it in secrets if path == f"/secrets/{it['items'][0]['path']}"]


@with_server
def test_no_rollback_has_routers_read_the_keys_of_an_earlier_secret(api):
    for name in ["", "first", "second", "second"]:
        api.deploy({"tenants": {"existingSecret": name}})
        assert routers_tenants(api) == [name or "quillpath-tenants-file"]
    for revision, read in [(1, []), (2, []), (3, ["second"])]:
        api.helm("rollback", "quillpath", revision)
        assert routers_tenants(api) == read


def add_volume(api, name):
    spec = {"accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "1Gi"}}}
    api.call("POST", "persistentvolumeclaims", {"metadata": {"name": name}, "spec": spec})


def cluster_id(api):
    return api.call("GET", "configmaps/quillpath-cluster-id")["data"]["QUILLPATH_CLUSTER_ID"]


JOBS = f"/apis/batch/v1/namespaces/{NAMESPACE}/jobs"


def founding_jobs(api):
    """The names of those that would run `quillpath init`, if their pods started now."""
    variables = os.environ | api.call("GET", "configmaps/quillpath-init")["data"]

    def would_run(job):
        (container,) = job["spec"]["template"]["spec"]["containers"]
        argv = [it.replace("exec quillpath", "echo") for it in container["command"]]
        return subprocess.check_output(argv + container["args"], env=variables).startswith(b"init")

    return [it["metadata"]["name"] for it in api.call("GET", JOBS)["items"] if would_run(it)]


def found(api):
    (job,) = founding_jobs(api)
    api.call("PATCH", f"{JOBS}/{job}/status", {"status": {"succeeded": 1}})


@with_server
def test_no_rollback_reaches_a_chart_whose_routers_would_read_an_earlier_secret(api, tmp_path):
    """As that of 0.2.0, this one has no id, and fixes its routers' Secret in each revision."""
    (earlier := tmp_path / "earlier/templates").mkdir(parents=True)
    shutil.copy(CHART / "Chart.yaml", earlier.parent)
    metadata = {"name": "quillpath-tenant-of-engines"}
    metadata["annotations"] = {"helm.sh/hook": "pre-install,pre-upgrade"}
    lasting = {"apiVersion": "v1", "kind": "ConfigMap", "metadata": metadata}
    (earlier / "tenants.yaml").write_text(json.dumps(lasting))
    api.helm("install", "quillpath", earlier.parent), add_volume(api, "data-quillpath-router-0")
    with pytest.raises(Refused, match="helm uninstall"):
        api.deploy({"tenants": {"existingSecret": "second"}})
    api.helm("uninstall", "quillpath", "--keep-history")
    with pytest.raises(Refused, match="without --keep-history"):
        api.helm("install", "quillpath", CHART, "--replace")
    api.helm("uninstall", "quillpath")
    api.deploy({"tenants": {"existingSecret": "second"}})
    assert len(json.loads(api.helm("history", "quillpath", "--output=json"))) == 1
    assert routers_tenants(api) == ["second"] and cluster_id(api)


@with_server
def test_the_id_is_drawn_once_and_the_first_ledger_is_written_once(api):
    api.deploy({"image": {"tag": "mistyped"}}), add_volume(api, "data-quillpath-router-0")
    first = cluster_id(api)
    api.deploy({}), found(api)
    steps = [
        lambda: api.deploy({"routers": {"replicas": 3}}),
        lambda: api.helm("rollback", "quillpath", 2),
        lambda: api.helm("rollback", "quillpath", 1),
        lambda: api.helm("uninstall", "quillpath"),
        lambda: api.deploy({"clusterId": first}),
        lambda: (api.call("DELETE", "configmaps/quillpath-cluster-id"), api.deploy({})),
    ]
    for step in steps:
        step()
        assert cluster_id(api) == first and not founding_jobs(api)
    with pytest.raises(Refused, match=f"this release is the cluster {first}"):
        api.deploy(OWN_SECRETS)

    for name in ("cluster-id", "init", "tenant-of-engines"):
        api.call("DELETE", f"configmaps/quillpath-{name}")
    with pytest.raises(Refused, match="Set clusterId"):
        api.deploy({})
    api.deploy({"clusterId": first})
    assert cluster_id(api) == first and not founding_jobs(api)


@with_server
def test_a_cluster_that_has_lost_every_volume_begins_again_only_on_request(api):
    api.deploy({}), found(api), api.deploy({}), api.helm("uninstall", "quillpath")
    with pytest.raises(Refused, match="init=true"):
        api.deploy({})
    api.deploy({"init": True})
    assert founding_jobs(api)


def test_a_rendering_that_sees_no_cluster_writes_a_first_ledger_only_on_request():
    for is_asked in (False, True):
        assert ("Job" in dict(render(OWN_SECRETS | {"init": is_asked}).keys())) == is_asked


def finds(api, workload, file):
    spec = pod_of(api, workload)["spec"]
    (node,), variables = spec["containers"], {}
    for it in node.get("envFrom", []):
        variables |= api.call("GET", f"configmaps/{it['configMapRef']['name']}")["data"]
    variables |= {it["name"]: it.get("value") for it in node["env"]}
    files = (it["secret"]["items"][0]["path"] for it in spec["volumes"][0]["projected"]["sources"])
    return variables[f"QUILLPATH_{file}_FILE"].removeprefix("/secrets/") in files


@with_server
def test_no_rollback_lets_a_node_start_with_an_earlier_secret(api):
    def starts():
        sets = [f"statefulsets/quillpath-{it}" for it in ("router", "store")]
        return {finds(api, it, "ADMIN_TOKEN") for it in [*sets, "deployments/quillpath-bridge"]}

    both = {"cluster": "second", "admin": "first"}
    for secrets in [{}, {"cluster": "first"}, {"cluster": "second"}, both, both]:
        api.deploy({"secrets": secrets, "stores": {"replicas": 1}})
        assert starts() == {True}
    for revision in range(1, 5):
        api.helm("rollback", "quillpath", revision)
        assert starts() == {revision == 4}


@with_server
def test_no_rollback_lets_a_bridge_start_with_an_earlier_engine_key(api):
    for name in ["", "first", "second", "second"]:
        api.deploy({"engines": {"keySecret": name}})
    for revision in range(1, 4):
        api.helm("rollback", "quillpath", revision)
        assert finds(api, "deployments/quillpath-bridge", "ENGINE_KEY") == (revision == 3)


@with_server
def test_an_upgrade_restarts_bridges_just_if_their_tenant_changes_even_after_a_rollback(api):
    both = {"tenants": {"list": [{"name": "default"}, {"name": "acme"}]}}
    api.deploy(both), api.deploy({}), api.helm("rollback", "quillpath")
    for changes in (True, False):
        pod, tenant = pod_of(api, "deployments/quillpath-bridge"), engines_tenant(api)
        api.deploy(both)
        assert (engines_tenant(api) != tenant) == changes
        assert (pod_of(api, "deployments/quillpath-bridge") != pod) == changes


CUSTOM_KINDS = {
    "ServiceMonitor": ("monitoring.coreos.com", "v1"),
    "PrometheusRule": ("monitoring.coreos.com", "v1"),
    "HTTPRoute": ("gateway.networking.k8s.io", "v1"),
    "ScaledObject": ("keda.sh", "v1alpha1"),
}


def definition(kind, group, version):
    """The real one, if $QUILLPATH_CRDS is a folder that has KIND.yaml. Otherwise any fields do."""
    if folder := os.environ.get("QUILLPATH_CRDS"):
        return yaml.safe_load((Path(folder) / f"{kind}.yaml").read_text())
    names = {"kind": kind, "plural": f"{kind.lower()}s"}
    schema = {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}
    versions = [{"name": version, "served": True, "storage": True, "schema": schema}]
    notes = {"api-approved.kubernetes.io": "unapproved, for a test"}
    return {
        "metadata": {"name": f"{names['plural']}.{group}", "annotations": notes},
        "spec": {"group": group, "scope": "Namespaced", "names": names, "versions": versions},
    }


@with_server
def test_the_server_takes_every_object_and_lets_bridges_only_follow_their_pods(api):
    api.add_namespace("models")
    paths = []
    for kind, (group, version) in CUSTOM_KINDS.items():
        definitions = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions"
        api.call("POST", definitions, definition(kind, group, version))
        paths.append(f"/apis/{group}/{version}/namespaces/{NAMESPACE}/{kind.lower()}s")
        eventually(lambda: api.call("GET", paths[-1]), kind)

    def counts():
        return [len(api.call("GET", it)["items"]) for it in paths]

    def may(bridge, verb, resource, namespace):
        attributes = {"verb": verb, "resource": resource, "namespace": namespace}
        user = f"system:serviceaccount:{NAMESPACE}:quillpath-{bridge}"
        review = {"spec": {"user": user, "resourceAttributes": attributes}}
        path = "/apis/authorization.k8s.io/v1/subjectaccessreviews"
        return api.call("POST", path, review)["status"]["allowed"]

    api.deploy({})
    api.deploy(EVERYTHING)
    assert counts() == [1, 1, 1, 2]
    for bridge, own, other in (
        ("bridge", NAMESPACE, "models"),
        ("bridge-small", "models", NAMESPACE),
    ):
        eventually(lambda it=(bridge, "watch", "pods", own): may(*it), "its role")
        assert not may(bridge, "list", "pods", other)
        assert not may(bridge, "delete", "pods", own) and not may(bridge, "list", "secrets", own)
    api.helm("rollback", "quillpath", 1)
    assert counts() == [0, 0, 0, 0]
