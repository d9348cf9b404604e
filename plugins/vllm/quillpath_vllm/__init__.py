"""A KV connector that hands vLLM's blocks to the Quillpath bridge beside it, and takes them back.

It only copies between the engine's cache and memory that it shares with the bridge. The bridge
names, verifies and moves the blocks.
"""

from .connector import QuillpathConnector
from .weights import mark_path

__all__ = ["QuillpathConnector"]

mark_path()
