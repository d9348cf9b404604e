"""The manual's links lead somewhere, and its flags are the program's."""

import functools
import re
import subprocess
import sys

from cluster import ROOT, binary


def prose(page):
    return re.sub(r"(?s)```.*?```", "", page.read_text())


@functools.cache
def anchors(page):
    headings = (re.sub(r"\]\(.*?\)", "", it) for it in re.findall(r"(?m)^#+ (.*)", prose(page)))
    return {re.sub(r"[^\w\- ]", "", it.lower()).replace(" ", "-") for it in headings}


def leads_somewhere(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors(target))


def test_every_link_leads_somewhere():
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]
    links = [(it, to) for it in pages for to in re.findall(r"\]\(([^)\s:`]+)\)", prose(it))]
    assert len(links) > 100
    assert [link for link in links if not leads_somewhere(*link)] == []


def test_the_index_names_every_page():
    index = (ROOT / "docs/README.md").read_text()
    assert {it.name for it in ROOT.glob("docs/*.md") if f"({it.name})" not in index} == {
        "README.md"
    }


def test_the_page_of_flags_is_what_its_script_prints():
    printed = subprocess.check_output([sys.executable, ROOT / "scripts/flags", binary()], text=True)
    assert (ROOT / "docs/flags.md").read_text() == printed
