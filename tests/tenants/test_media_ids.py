"""Engines look media up by a client's label, in a cache that takes no salt."""

import json

from fleet import ask
from test_tasks import Serving, serve


def shapes(part):
    chat = [{"role": "user", "content": [part]}]
    for name in ("messages", "input"):
        yield from (("/v1/embeddings", {name: it}) for it in (chat, [chat], [part]))
    document = {"content": [part]}
    yield "/v1/rerank", {"query": document, "documents": ["a"]}
    yield "/v1/rerank", {"query": "a", "documents": [document], "novel": {"deep": [[part]]}}


def test_no_label_of_a_picture_reaches_the_engine_from_an_embedding_or_ranking(nodes):
    engine = nodes.engine(Serving)
    router = serve(nodes, engine)
    plain = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}
    labelled = plain | {"uuid": "a", "image_url": plain["image_url"] | {"content_hash": "b"}}
    for (path, body), (_, expected) in zip(shapes(labelled), shapes(plain), strict=True):
        assert ask(router, tenant="acme", path=path, **body).status == 200, json.dumps(body)
        assert {name: engine.seen[-1][name] for name in body} == expected
