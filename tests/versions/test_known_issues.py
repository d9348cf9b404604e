"""The README's last section lists every open bug, and no other."""

import collections
import re

from cluster import ROOT

MARK = re.compile(r'(?:known_bug\(|should_panic\(expected = |xfail\(reason=)\s*"(\w+_\w+)[":]')
ROW = re.compile(r"\| [^|]+ \| `(?P<name>\w+)`(?P<untested> \(no test yet\))? \|")
HEAD = ("| What happens | Name |", "|---|---|")


def rows():
    title, *lines = (ROOT / "README.md").read_text().rpartition("\n## ")[2].splitlines()
    assert title == "Known issues"
    lines = [it for it in lines if it.startswith("|") and it not in HEAD]
    assert [it for it in lines if not ROW.fullmatch(it)] == []
    return [ROW.fullmatch(it) for it in lines]


def test_each_expected_failure_has_a_row_and_each_other_row_says_that_it_has_no_test():
    sources = [*ROOT.glob("tests/**/*.py"), *ROOT.glob("crates/**/*.rs")]
    marked = {name for it in sources for name in MARK.findall(it.read_text())}
    assert {it["name"] for it in rows() if not it["untested"]} == marked


def test_no_bug_has_two_rows():
    counts = collections.Counter(it["name"] for it in rows())
    assert [name for name, count in counts.items() if count > 1] == []
