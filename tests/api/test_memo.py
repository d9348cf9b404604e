"""A router leaves out of its work, and out of its orders, what it has seen before."""

import re
from pathlib import Path

from clients import bearer, expected, sources, tokenize
from cluster import eventually, request

CODE = Path(__file__).read_text()


def resent(router):
    metrics = request(f"{router.admin}/metrics").text
    return float(re.search(r"^quillpath_prompts_resent_total (\S+)", metrics, re.MULTILINE)[1])


def test_a_worker_that_lacks_a_remembered_prefix_is_sent_its_tokens(cluster, router):
    def ask(question):
        messages = [{"role": "user", "content": CODE * 40 + question}]
        body = {"model": "stand-in", "messages": messages}
        response = request(f"{router.url}/v1/chat/completions", body, bearer())
        tokens = tokenize(router, messages=messages)
        assert response.json()["choices"][0]["message"]["content"] == expected(tokens)
        return sources(response)["computed"], tokens

    _, tokens = ask("Why?")
    whole = {"tier": "fast", "to_block": len(tokens) // 16}.items()
    eventually(lambda: any(whole <= h.items() for h in router.holders("acme", tokens)), "credit")
    assert ask("How?")[0] < 100
    # The router cannot know of the damage, so it goes on leaving the prefix out.
    resent_before = resent(router)
    for worker in cluster.workers:
        worker.call("/test/corrupt", {})
    ask("When?")
    assert resent(router) > resent_before
