"""Tenants with keys of a test's own choosing, in a `Fleet`."""

import json

from clients import quillpath
from fleet import ask


def list_keys(nodes, **keys):
    draft = nodes.folder / "tenants.draft"
    draft.write_text("".join(f"[tenants.{it}]\nkeys = {list(own)}\n" for it, own in keys.items()))
    draft.replace(nodes.tenants)


def send(router, key, prompt, max_tokens=1, headers=None, **fields):
    headers = {"x-api-key": key, **(headers or {})}
    return ask(router, prompt, headers=headers, max_tokens=max_tokens, **fields)


def cached(router, key, prompt, **fields):
    answer = send(router, key, prompt, **fields)
    assert answer.status == 200, answer
    return json.loads(answer.body)["usage"]["prompt_tokens_details"]["cached_tokens"]


def purge(router, name):
    return quillpath("purge", name, "--admin", router.admin)
