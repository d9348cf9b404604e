"""How the plug-in declines an engine."""

from collections.abc import Mapping


class Untested(Exception):
    """Names a set-up whose blocks are left alone."""


def decline_any(reasons: Mapping[str, object]) -> None:
    if names := [name for name, applies in reasons.items() if applies]:
        raise Untested(", ".join(names))
