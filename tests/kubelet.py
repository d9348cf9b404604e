"""Stands in for a scheduler, a kubelet and the cluster's DNS, inside a test's own namespaces.

Each pod gets a network namespace. Each container is a local process with its exact arguments and
variables, in a read-only root that has only its mounts and this machine's programs. Users, limits
and images are not real, nothing is restarted, and a Service is only its list of ready pods.
"""

import itertools
import os
import re
import shlex
import shutil
import subprocess
import threading
import time
from pathlib import Path

from cluster import ROOT, binary
from fleet import status_of
from kube import NAMESPACE

HOST = "10.77.0.1"
POLL = 0.1


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def make_network():
    shell(f"ip link set lo up; ip link add pods up type bridge; ip address add {HOST}/16 dev pods")
    # A bridge's own address otherwise follows its ports', and is out of reach when one goes.
    shell("ip link set pods address 02:00:00:00:00:01")


def is_ready(pod):
    conditions = {it["type"]: it["status"] for it in pod["status"].get("conditions", [])}
    return conditions.get("Ready") == "True" and "deletionTimestamp" not in pod["metadata"]


def selects(service, pod):
    return service["spec"]["selector"].items() <= pod["metadata"].get("labels", {}).items()


def status(address, ready):
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    conditions = [{"type": "Ready", "status": str(ready), "lastTransitionTime": since}]
    places = {"podIP": address, "podIPs": [{"ip": address}]}
    return {"status": {"phase": "Running", "conditions": conditions, **places}}


class Pod(threading.Thread):
    def __init__(self, kubelet, manifest, number):
        super().__init__(daemon=True)
        self.kubelet, self.api, self.number = kubelet, kubelet.api, number
        self.manifest, self.spec = manifest, manifest["spec"]
        self.name, self.address = manifest["metadata"]["name"], f"10.77.1.{number}"
        self.folder = kubelet.folder / f"{self.name}.{number}"
        self.folder.mkdir()
        (self.folder / "log").touch()
        self.deleted, self.processes = threading.Event(), []
        #: Called before another pod can take this one's place.
        self.after_exit = lambda: None

    def run(self):
        try:
            self.live()
        except Exception as error:
            if not self.kubelet.closing.is_set():
                self.kubelet.faults.append(f"{self.name}: {error!r}\n{self.log()}")
        finally:
            for process in self.processes:
                process.kill()
                process.wait()

    def live(self):
        binding = {"metadata": {"name": self.name}, "target": {"name": "local"}}
        self.api.call("POST", f"pods/{self.name}/binding", binding)
        self.connect()
        self.report(False)
        self.project()
        for container in self.spec.get("initContainers", []):
            process = self.launch(container)
            assert "restartPolicy" in container or process.wait() == 0, container["name"]
        (container,) = self.spec["containers"]
        if self.spec["restartPolicy"] == "OnFailure":
            return self.finish(container)
        process, was_ready = self.launch(container), False
        while not self.deleted.wait(POLL if not was_ready else 1):
            assert process.poll() is None, "it has exited"
            self.project()
            ready = all(self.passes(container, f"{it}Probe") for it in ("startup", "readiness"))
            if ready != was_ready:
                self.report(was_ready := ready)
        if not self.kubelet.closing.is_set():
            pause = container.get("lifecycle", {}).get("preStop", {}).get("sleep", {"seconds": 0})
            time.sleep(pause["seconds"])
            process.terminate()
            assert process.wait(self.spec["terminationGracePeriodSeconds"] - pause["seconds"]) == 0
            self.after_exit()
            self.api.call("DELETE", f"pods/{self.name}?gracePeriodSeconds=0")

    def finish(self, container):
        """A Job's pod."""
        process = self.launch(container)
        while process.poll() is None:
            if self.deleted.wait(POLL):
                return
        assert process.returncode == 0, "it has failed"
        self.api.call("PATCH", f"pods/{self.name}/status", {"status": {"phase": "Succeeded"}})

    def connect(self):
        argv = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        holder = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.processes.append(holder)
        holder.stdout.readline()
        self.inside = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        inside = shlex.join(self.inside)
        shell(f"""
            ip link add pod{self.number} up master pods type veth peer name eth0 netns {holder.pid}
            {inside} ip address add {self.address}/16 dev eth0
            {inside} ip link set eth0 up
            {inside} ip link set lo up""")

    def report(self, ready):
        self.api.call("PATCH", f"pods/{self.name}/status", status(self.address, ready))

    def port(self, name):
        ports = (it for container in self.spec["containers"] for it in container["ports"])
        return next(it["containerPort"] for it in ports if it["name"] == name)

    def passes(self, container, probe):
        get = container[probe]["httpGet"]
        return status_of(f"http://{self.address}:{self.port(get['port'])}{get['path']}") == 200

    def volume(self, name):
        volume = next(it for it in self.spec["volumes"] if it["name"] == name)
        claim = volume.get("persistentVolumeClaim", {}).get("claimName")
        folder = self.kubelet.folder / claim if claim else self.folder / name
        folder.mkdir(exist_ok=True)
        return folder

    def project(self):
        """Writes the Secrets' files. Those of a Secret that has gone stay as they are."""
        for volume in self.spec["volumes"]:
            sources = volume.get("projected", {}).get("sources", [volume])
            for source in (it["secret"] for it in sources if "secret" in it):
                fields = self.api.secret(source.get("name") or source["secretName"])
                for item in source["items"]:
                    path = self.volume(volume["name"]) / item["path"]
                    if fields or not path.exists():
                        (self.folder / "draft").write_text(fields[item["key"]])
                        (self.folder / "draft").replace(path)

    def environment(self, container):
        found = {"PATH": "/opt/bin:/usr/bin:/bin", "QUILLPATH_LOG_FORMAT": "json"}
        for source in container.get("envFrom", []):
            found |= self.api.call("GET", f"configmaps/{source['configMapRef']['name']}")["data"]
        fields = {"metadata.name": self.name, "status.podIP": self.address}
        for it in container.get("env", []):
            found[it["name"]] = it.get("value") or fields[it["valueFrom"]["fieldRef"]["fieldPath"]]
        return found

    def launch(self, container):
        root, environment = self.folder / f"{container['name']}.root", self.environment(container)
        mounts = [(it, it, False) for it in self.kubelet.shared]
        mounts += [(self.kubelet.folder / it, f"/{it}", True) for it in ("etc", "opt")]
        for mount in container["volumeMounts"]:
            mounts.append((self.volume(mount["name"]), mount["mountPath"], mount.get("readOnly")))
        script = [f"mkdir -p {root}/tmp", f"mount --bind {root} {root}"]
        for source, path, is_read_only in mounts:
            script += [f"mkdir -p {root}{path}", f"mount --rbind {source} {root}{path}"]
            script += [f"mount -o remount,bind,ro {root}{path}"] * bool(is_read_only)
        if self.spec["automountServiceAccountToken"]:
            # A kubeconfig with the pod's own token, so that it can reach no server but the test's.
            account = f"serviceaccounts/{self.spec['serviceAccountName']}/token"
            token = self.api.call("POST", account, {"spec": {}})["status"]["token"]
            (self.folder / "kubeconfig").write_text(self.api.config_for(token))
            script.append(f"cp {self.folder}/kubeconfig {root}")
            environment["QUILLPATH_KUBECONFIG"] = "/kubeconfig"
        if container["securityContext"].get("readOnlyRootFilesystem"):
            script.append(f"mount -o remount,bind,ro {root}")
        script.append(f'exec chroot {root} env -i "$@"')
        argv = [*self.inside, "unshare", "--mount", "sh", "-ec", "\n".join(script), "-"]
        argv += map("=".join, environment.items())
        argv += [
            re.sub(r"\$\((\w+)\)", lambda it: environment.get(it[1], it[0]), word)
            for word in container.get("command", ["quillpath"]) + container.get("args", [])
        ]
        with open(self.folder / "log", "a") as log:
            self.processes.append(subprocess.Popen(argv, stdout=log, stderr=log))
        return self.processes[-1]

    def log(self):
        return (self.folder / "log").read_text()


class Kubelet:
    """Runs the pods that controllers make. Call `make_network` first."""

    def __init__(self, api, folder):
        self.api, self.folder = api, folder
        self.pods, self.faults, self.closing = {}, [], threading.Event()
        #: This machine's folders that containers see.
        self.shared = [*filter(os.path.exists, ["/usr", "/bin", "/lib", "/lib64", "/proc", "/dev"])]
        #: For each Service, its ready pods' addresses with the port that it sends to.
        self.endpoints = {}
        for path in ("etc", "opt/bin"):
            (folder / path).mkdir(parents=True)
        (folder / "etc/host.conf").write_text("multi on\n")
        (folder / "etc/nsswitch.conf").write_text("hosts: files\n")
        shutil.copy(binary(), folder / "opt/bin/quillpath")
        plugin = Path("quillpath_vllm")
        shutil.copytree(ROOT / "plugins/vllm" / plugin, folder / "opt/quillpath/python" / plugin)
        self.thread = threading.Thread(target=self.follow, daemon=True)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.closing.set()
        self.thread.join()
        for pod in self.pods.values():
            pod.deleted.set()
        for pod in self.pods.values():
            pod.join()
        assert not self.faults, "\n".join(self.faults)

    def follow(self):
        numbers = itertools.count(1)
        while not self.closing.wait(POLL):
            listed = self.api.call("GET", "pods")["items"]
            for manifest in (it for it in listed if "ownerReferences" in it["metadata"]):
                uid = manifest["metadata"]["uid"]
                if uid not in self.pods:
                    self.pods[uid] = Pod(self, manifest, next(numbers))
                    self.pods[uid].start()
                self.pods[uid].manifest = manifest
                if "deletionTimestamp" in manifest["metadata"]:
                    self.pods[uid].deleted.set()
            self.publish()

    def running(self, component=None):
        label = "app.kubernetes.io/component"
        alive = (it for it in list(self.pods.values()) if it.is_alive())
        return [it for it in alive if component in (None, it.manifest["metadata"]["labels"][label])]

    def publish(self):
        hosts = ["127.0.0.1 localhost\n"]
        for service in self.api.call("GET", "services")["items"]:
            name, spec = service["metadata"]["name"], service["spec"]
            pods = [it for it in self.running() if selects(service, it.manifest)]
            pods = [
                it for it in pods if is_ready(it.manifest) or "publishNotReadyAddresses" in spec
            ]
            if spec["clusterIP"] == "None":
                domain = f"{name}.{NAMESPACE}.svc"
                hosts += [f"{it.address} {domain}\n" for it in pods]
                named = (it for it in pods if it.spec.get("subdomain") == name)
                hosts += [f"{it.address} {it.name}.{domain}\n" for it in named]
            else:
                port = spec["ports"][0]["targetPort"]
                self.endpoints[name] = [f"{it.address}:{it.port(port)}" for it in pods]
        (self.folder / "etc/draft").write_text("".join(hosts))
        (self.folder / "etc/draft").replace(self.folder / "etc/hosts")
