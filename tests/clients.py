"""What the tests send, and what a full recompute says that they should get back."""

import random

import reference_model
from cluster import request

KEYS = {"acme": "sk-acme-1", "globex": "sk-globex-1"}
LIGHT = {"work_per_token": 1, "block_bytes": 64}


def bearer(tenant="acme"):
    return {"authorization": f"Bearer {KEYS[tenant]}"}


def prompt_of(seed, tokens):
    """Token ids that share no block with those of any other seed."""
    return random.Random(seed).choices(range(50_000), k=tokens)


def expected(prompt, max_tokens=16, tenant="acme", **fields):
    """The light profile's answer."""
    return reference_model.answer(tenant, prompt, max_tokens, **LIGHT, **fields)


def complete(router, prompt, tenant="acme", headers=None, **fields):
    body = {"model": "stand-in", "prompt": prompt, **fields}
    return request(f"{router.url}/v1/completions", body, bearer(tenant) | (headers or {}))


def tokenize(router, **fields):
    return request(f"{router.url}/tokenize", fields, bearer()).json()["tokens"]


def text_of(response):
    assert response.status == 200, response
    return response.json()["choices"][0]["text"]


def sources(response):
    """The prompt's tokens by where the worker got them."""
    pairs = (pair.split("=") for pair in response.headers["x-quillpath-tokens"].split(","))
    return {source: int(count) for source, count in pairs}
