"""Which bytes of vLLM's host tier make up a stored block.

The host tier is a table of *rows*. A row holds one chunk of one cache group, for all ranks, and is
as wide as the widest group needs. The rest of it holds what other blocks left, perhaps another
tenant's, so only a group's own *spans* are moved.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import accumulate
from typing import Any

from .groups import Group, measure
from .untested import decline_any

# Where a span starts in its row, and its bytes.
Span = tuple[int, int]
# Linux's IOV_MAX, less one for a slot's padding.
MOST_SPANS = 1023


def spans_of(
    spec: Any, tensors: Any, groups: list[Group], layers: dict[str, Any]
) -> list[list[Span]]:
    """For each group, what this rank copies to a row. `tensors` is vLLM's own account of that."""
    at = 0 if spec.replicated_layout else spec.config.parallel.rank * spec.cpu_page_size_per_worker
    starts = list(accumulate((it.page_size_bytes for it in tensors.tensors), initial=at))

    def of_group(group: Group, refs: list[Any]) -> list[Span]:
        # Where a block's layers lie together, vLLM copies the whole block whatever its group.
        if len(tensors.tensors) == 1 and len(groups) > 1:
            whole = tensors.tensors[0]
            pages = (_page_in(whole, layers[name], it) for name, it in group.specs.items())
            return [(at + start, size) for start, size in pages]
        return [(starts[it.tensor_idx], it.page_size_bytes) for it in refs]

    return [of_group(*it) for it in zip(groups, tensors.group_data_refs, strict=True)]


def _page_in(blocks: Any, layer: Any, spec: Any) -> Span:
    start = layer.data_ptr() - blocks.tensor.data_ptr()
    stride, size = measure(layer, spec, len(blocks.tensor))
    # Some encodings keep their scales beyond the layer's tensor.
    size = max(size, getattr(spec, "unpadded_page_size_bytes", 0))
    is_within = stride == blocks.page_size_bytes and 0 <= start <= stride - size
    decline_any({"a cache whose pages lie outside their blocks": not is_within})
    return start, size


def merged(spans: Iterable[Span]) -> list[Span]:
    whole: list[Span] = []
    for start, size in sorted(spans):
        if whole and start <= sum(whole[-1]):
            whole[-1] = whole[-1][0], max(whole[-1][1], start + size - whole[-1][0])
        else:
            whole.append((start, size))
    return whole


@dataclass
class Chunk:
    """One of a block's rows."""

    group: int
    # How many of vLLM's hashes lie in the block up to its end.
    hashes: int
    spans: list[Span]


@dataclass
class Page:
    """What one slot holds of a block."""

    chunks: list[Chunk]
    # How many blocks before its end a hit needs. None stands for all.
    reach: int | None

    def size(self) -> int:
        return sum(size for chunk in self.chunks for _, size in chunk.spans)


def pages_of(config: Any, spans: list[list[Span]]) -> tuple[int, list[Page]]:
    """A block's tokens, and its pages. The first has every group of full attention.

    Groups may have chunks of different lengths, so a block ends where all of them do. A window can
    then begin within a block, and the chunks that reach equally far share a page."""
    groups = config.kv_group_configs
    block_tokens = math.lcm(*(it.tokens_per_chunk for it in groups))
    chunks = defaultdict[tuple[int, int] | None, list[Chunk]](list, {None: []})
    for group, own in zip(groups, spans, strict=True):
        count = block_tokens // group.tokens_per_chunk
        # In 0.32 a drafter's hit gives up its last chunk, so its window lies one further back.
        window = group.sliding_window_size_in_chunks
        window = window and window + getattr(group, "is_eagle_group", False)
        for later in range(min(count, window or count)):
            page = window and (group.group_idx, math.ceil((window - later) / count))
            chunks[page] += [Chunk(group.group_idx, (count - later) * group.hashes_per_chunk, own)]
    pages = [Page(own, page and page[1]) for page, own in chunks.items()]
    most_spans = max(sum(len(it.spans) for it in page.chunks) for page in pages)
    untested = {
        "a cache without full attention": not pages[0].chunks,
        f"blocks of {most_spans} pieces": most_spans > MOST_SPANS,
    }
    decline_any(untested)
    return block_tokens, pages
