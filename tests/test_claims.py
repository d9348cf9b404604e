"""The benchmarks and the documents claim no more than is so."""

from cluster import ROOT
from fleet import known_bug, promise


@known_bug("documents_disagree")
def test_the_manifest_for_engines_has_the_flag_that_their_page_asks_for():
    assert "--engine-seats" in (ROOT / "docs/engines.md").read_text()
    promise("--engine-seats" in (ROOT / "deploy/kubernetes-engines.yaml").read_text())
