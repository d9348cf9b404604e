"""The balancers that are compared, each in front of a cluster's routers."""

import contextlib
import re
import socket
import subprocess
from collections.abc import Iterator
from urllib.parse import urlsplit

from cluster import ROOT, Cluster, eventually, request

#: Each is deploy/haproxy.cfg with these changes.
NO_AGENT = {" agent-check": " no-agent-check"}
HAPROXIES = {
    "haproxy": {},
    "haproxy-hash": NO_AGENT,
    "haproxy-bounded": NO_AGENT | {"consistent": "consistent\n    hash-balance-factor 110"},
    "haproxy-least": NO_AGENT | {"balance hash var(txn.conversation)": "balance leastconn"},
}
#: It cannot ask for weights, but can send a refused request to another router.
NGINX = """
daemon off; user root; pid {folder}/nginx.pid; worker_processes 4;
events {{ worker_connections 16000; }}
http {{
    access_log off; client_max_body_size 16m; client_body_buffer_size 1m;
    upstream routers {{ hash $http_x_session_affinity consistent; {servers} keepalive 4000; }}
    server {{
        listen 127.0.0.1:{port} reuseport backlog=4096;
        location / {{
            proxy_pass http://routers; proxy_http_version 1.1; proxy_set_header Connection "";
            proxy_set_header Host $http_host;
            proxy_buffering off; proxy_next_upstream error http_429 http_503 non_idempotent;
        }}
    }}
}}
"""
NAMES = [*HAPROXIES, "nginx", "generator", "none"]


@contextlib.contextmanager
def in_front(name: str, cluster: Cluster) -> Iterator[list[str]]:
    """Gives the flags with which `load` sends through it."""
    if name in ("generator", "none"):
        yield ["--balance"] * (name == "generator")
        return
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    path = cluster.folder / "balancer.conf"
    routers = [(urlsplit(it.url or "").netloc, urlsplit(it.admin).port) for it in cluster.routers]
    if name == "nginx":
        servers = " ".join(f"server {address};" for address, _ in routers)
        path.write_text(NGINX.format(folder=cluster.folder, port=port, servers=servers))
        argv = ["nginx", "-e", "stderr", "-c", str(path)]
    else:
        text = re.sub(r"(?m)^    server .*\n", "", (ROOT / "deploy/haproxy.cfg").read_text())
        for old, new in (HAPROXIES[name] | {"bind :8000": f"bind 127.0.0.1:{port}"}).items():
            assert old in text
            text = text.replace(old, new)
        lines = (f"    server r{admin} {it} agent-port {admin}\n" for it, admin in routers)
        path.write_text(text + "".join(lines))
        argv = ["haproxy", "-q", "-db", "-f", str(path)]

    def answers() -> bool:
        with contextlib.suppress(OSError):
            return request(f"http://127.0.0.1:{port}/health").status == 200
        return False

    with subprocess.Popen(argv) as process:
        try:
            eventually(answers, name)
            yield [f"--url=http://127.0.0.1:{port}"]
        finally:
            process.terminate()
