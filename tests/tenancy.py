"""Tenants with keys of a test's own choosing, in a `Fleet`."""

import hashlib
import json
import re
import time

from clients import quillpath
from cluster import eventually, request
from fleet import ask


def write(path, **entries):
    """Each entry is a list of keys, or its lines of TOML."""
    lines = {
        it: own if isinstance(own, str) else f"keys = {list(own)}" for it, own in entries.items()
    }
    draft = path.with_suffix(".draft")
    draft.write_text("".join(f"[tenants.{it}]\n{own}\n" for it, own in lines.items()))
    draft.replace(path)


def list_keys(nodes, **entries):
    write(nodes.tenants, **entries)


def digest(key):
    """What the commands write in place of a key."""
    return hashlib.sha256(key.encode()).hexdigest()


def swap(text, old, new):
    """A hand's edit of a key, whether the file has it or its hash."""
    return text.replace(old, new).replace(digest(old), digest(new))


def with_id(id, *keys):
    return f"keys = {list(keys)}\nid = '{id}'"


def in_term(term, *keys):
    return f"keys = {list(keys)}\nterm = {term}"


def tenant(nodes, *arguments):
    """Runs a `quillpath tenant` command that must succeed, and gives what it prints."""
    done = quillpath("tenant", *arguments, "--tenants", nodes.tenants)
    assert done.returncode == 0, done
    return done.stdout.strip()


def id_of(nodes, name):
    return next(it.split()[1] for it in tenant(nodes, "list").splitlines() if it.split()[0] == name)


def takes(router, key):
    return request(f"{router.url}/v1/models", None, {"x-api-key": key}).status not in (None, 401)


def show(router, path, text):
    """Puts `text` in the router's file, and returns once it has read that."""
    marker, draft = f"sk-{time.monotonic_ns()}", path.with_suffix(".draft")
    text = re.sub(r"\[tenants.marker\]\n.*\n", "", text)
    draft.write_text(f"{text}\n[tenants.marker]\nkeys = ['{marker}']\n")
    draft.replace(path)
    eventually(lambda: takes(router, marker), "the edit to be read")


def change(nodes, router, **entries):
    list_keys(nodes, **entries)
    show(router, nodes.tenants, nodes.tenants.read_text())


def send(router, key, prompt, max_tokens=1, headers=None, **fields):
    headers = {"x-api-key": key, **(headers or {})}
    return ask(router, prompt, headers=headers, max_tokens=max_tokens, **fields)


def cached(router, key, prompt, **fields):
    answer = send(router, key, prompt, **fields)
    assert answer.status == 200, answer
    return json.loads(answer.body)["usage"]["prompt_tokens_details"]["cached_tokens"]


def open_salt(router, engine):
    """What a scripted engine is sent for requests without a key."""
    assert ask(router, [1], max_tokens=1).status == 200
    return engine.seen[-1]["cache_salt"]


def purge(router, name, *flags):
    return quillpath("purge", name, *flags, "--admin", router.admin)


def awaits(done, name):
    """Whether a command has failed for want of this member's confirmation."""
    return done.returncode == 1 and name in done.stderr.partition("not yet confirmed by")[2]


def pending(done):
    """All whose confirmation a failed command lacks."""
    assert done.returncode == 1, done
    return done.stderr.partition("not yet confirmed by ")[2].partition(". Run this")[0].split(", ")


def forget(router, name, kind="node"):
    return quillpath(kind, "forget", name, "--admin", router.admin).returncode
