"""The manifests and the documents agree."""

import re

from cluster import ROOT


def test_the_manifest_for_engines_does_what_their_page_asks_for():
    manifest = (ROOT / "deploy/kubernetes-engines.yaml").read_text()
    seats = dict(re.findall(r"--(engine-seats|max-num-seqs)=(\d+)", manifest))
    assert seats["engine-seats"] == seats["max-num-seqs"]
    (version,) = re.findall(r"vllm-openai:v(\S+)", manifest)
    tried = (ROOT / "docs/engines.md").read_text().split("## What was tried")[1]
    assert f"| vLLM {version} " in tried
