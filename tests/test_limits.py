"""What runs out in a router is never taken from probes or from other tenants."""

import contextlib
import os
import resource
import socket
from urllib.parse import urlsplit

from clients import KEYS, complete, expected, prompt_of, text_of
from cluster import binary, eventually, request, up

FILES = 400


def test_idle_connections_past_the_limit_on_open_files_hang_nothing(tmp_path):
    limited = tmp_path / "quillpath"
    limited.write_text(f'#!/bin/sh\nulimit -n {FILES}\nexec "{binary()}" "$@"\n')
    os.chmod(limited, 0o700)
    flags = ["--workers", 1, "--profile", "light"]
    with up(*flags, tenants=KEYS, program=str(limited)) as cluster, contextlib.ExitStack() as idle:
        router = cluster.routers[0]
        assert resource.prlimit(router.pid, resource.RLIMIT_NOFILE) == (FILES, FILES)
        for url in map(urlsplit, [router.url, router.admin]):
            for count in range(FILES + 20):
                connection = idle.enter_context(socket.create_connection((url.hostname, url.port)))
                if count % 2:
                    connection.sendall(b"POST /explain HTTP/1.1\r\ncontent-length: 9\r\n\r\n")

        prompt = prompt_of("idle", 40)
        assert text_of(complete(router, prompt)) == expected(prompt)
        assert request(f"{router.admin}/live").status == 200
        with open(cluster.folder / "tenants.toml", "a") as tenants:
            tenants.write('[tenants.late]\nkeys = ["sk-late"]\n')
        late = {"authorization": "Bearer sk-late"}
        eventually(lambda: complete(router, prompt, headers=late).status == 200, "a reload")
