"""vLLM 0.36's offloading connector and host tier for `fake_vllm.py --tier`, with their assertions.

A chunk's bytes follow from the weights, its group and rank, every token so far and those that a
drafter looks ahead to. The device keeps only the last request's chunks.
"""

import array
import enum
import hashlib
import math
import queue
import time
import zlib
from collections import OrderedDict
from pathlib import Path
from types import SimpleNamespace as Fields

HASH_TOKENS, TENSOR_BYTES, UNPADDED_BYTES, TOKENS_PER_S = 32, 16 << 10, 15 << 10, 10_000
DRAIN_STEPS = 200
# Each row holds this wherever its group writes nothing.
STALE = b"another tenant's"
LookupResult = enum.Enum("LookupResult", "MISS HIT HIT_PENDING")


def make_offload_key(block_hash, group_idx):
    return block_hash + group_idx.to_bytes(4, "big")


def chained(seed, tokens, lookahead):
    for end in range(HASH_TOKENS, len(tokens) - lookahead + 1, HASH_TOKENS):
        seed = repr((seed, tokens[end - HASH_TOKENS : end + lookahead]))
        yield (seed := hashlib.sha256(seed.encode()).digest())


class HostTier:
    def __init__(self, rows, row_bytes, path):
        # These stand for the table's files, which vLLM removes only when it ends in good order.
        self._mmap_region = Fields(mmap_path=str(path))
        for segment in "", ".1":
            Path(f"{path}{segment}").touch()
        self.table = memoryview(bytearray(rows * row_bytes))
        self.row_bytes, self.free, self.chunks = row_bytes, list(range(rows)), OrderedDict()

    def get_kv_memoryview(self):
        return self.table.cast("B", (len(self.table) // self.row_bytes, self.row_bytes))

    def row(self, key):
        return self.table[self.chunks[key].row * self.row_bytes :][: self.row_bytes]

    def _get_num_free_chunks(self):
        return len(self.free)

    @property
    def _num_evictable_cache_chunks(self):
        return sum(not it.readers for it in self.chunks.values())

    def lookup(self, key, req_context):
        if key not in self.chunks:
            return LookupResult.MISS
        return LookupResult.HIT if self.chunks[key].readers >= 0 else LookupResult.HIT_PENDING

    def prepare_read(self, keys, req_context):
        for key in keys:
            assert self.chunks[key].readers >= 0
            self.chunks[key].readers += 1
        return self.spec(keys)

    def complete_read(self, keys, req_context):
        for key in keys:
            assert self.chunks[key].readers > 0
            self.chunks[key].readers -= 1
            self.chunks.move_to_end(key)

    def prepare_write(self, keys, req_context):
        assert not req_context.is_finished
        new, own = [it for it in keys if it not in self.chunks], set(keys)
        idle = [key for key, it in self.chunks.items() if not it.readers and key not in own]
        if (lacking := len(new) - len(self.free)) > len(idle):
            return None
        self.free += (self.chunks.pop(key).row for key in idle[: max(0, lacking)])
        for key in new:
            self.chunks[key] = Fields(row=self.free.pop(), readers=-1)
            self.row(key)[:] = STALE * (self.row_bytes // len(STALE))
        return Fields(keys_to_store=new, store_spec=self.spec(new))

    def complete_write(self, keys, req_context, success):
        for key in keys:
            assert success and self.chunks[key].readers == -1
            self.chunks[key].readers = 0

    def spec(self, keys):
        return Fields(chunk_ids=array.array("q", (self.chunks[it].row for it in keys)))


def group_config(number, text):
    """A chunk's tokens, and then perhaps a window's chunks, as in `32:5`."""
    tokens, window = (int(it or 0) for it in text.partition(":")[::2])
    config = Fields(group_idx=number, group_id=number, tokens_per_chunk=tokens)
    config.hashes_per_chunk = tokens // HASH_TOKENS
    config.sliding_window_size_in_chunks = window or None
    return config


def refs(group):
    """Only the first group fills both tensors."""
    sizes = [UNPADDED_BYTES] if group else [TENSOR_BYTES, TENSOR_BYTES]
    return [Fields(tensor_idx=at, page_size_bytes=size) for at, size in enumerate(sizes)]


class Offloading:
    def __init__(self, vllm_config, role, kv_cache_config):
        settings = vllm_config.kv_transfer_config.kv_connector_extra_config
        assert "socket" not in settings and settings["spec_name"] == "TieringOffloadingSpec"
        self.groups = [it.offloading for it in kv_cache_config.kv_cache_groups]
        self.ranks = vllm_config.parallel_config.tensor_parallel_size
        if role == "scheduler":
            rows = kv_cache_config.host_rows
            self.tier = HostTier(rows, self.ranks * 2 * TENSOR_BYTES, kv_cache_config.host_file)
            config = Fields(kv_group_configs=self.groups, tokens_per_hash=HASH_TOKENS)
            manager, self.status = Fields(primary_tier=self.tier), {}
            self.connector_scheduler = Fields(config=config, manager=manager)
            self.connector_scheduler._req_status = self.status
            return
        spec = Fields(config=Fields(groups=self.groups, parallel=Fields(rank=role)))
        spec.replicated_layout, spec.cpu_page_size_per_worker = False, 2 * TENSOR_BYTES
        spec.blocks_per_chunk, spec.get_worker = settings.get("blocks_per_chunk", 1), lambda _: None
        self.connector_worker = Fields(spec=spec)

    def register_kv_caches(self, kv_caches):
        tensors, used = 2 * [Fields(page_size_bytes=TENSOR_BYTES)], range(len(self.groups))
        caches = Fields(tensors=tensors, group_data_refs=list(map(refs, used)))
        self.connector_worker.spec.get_worker(caches)

    def on_new_request(self, request):
        context = Fields(is_finished=False)
        status = Fields(make_req_context=lambda: context, transfer_jobs=[], unstored={})
        status.has_ended, status.tries, status.offloading_context = False, 0, Fields()
        # Its last chunk arrives only once a request has `resume`, like the end of a long prefill.
        status.stalls = request.body.get("stall")
        for other in self.status.values() if request.body.get("resume") else []:
            other.stalls = False
        self.status[request.request_id] = status

    def needs(self, hashes, tokens, cached=0):
        """The key of each chunk that a hit needs, with its group and place among the hashes."""
        found = {}
        for it in self.groups:
            first, end = (count // it.tokens_per_chunk for count in (cached, tokens))
            for chunk in range(max(first, end - (it.sliding_window_size_in_chunks or end)), end):
                at = (chunk + 1) * it.hashes_per_chunk - 1
                found[make_offload_key(hashes[at], it.group_idx)] = it.group_idx, at
        return found

    def ends(self, request, cached, most):
        step = math.lcm(*(it.tokens_per_chunk for it in self.groups))
        most = min(most, len(request.block_hashes) * HASH_TOKENS)
        return range(most - most % step, cached, -step)

    def get_num_new_matched_tokens(self, request, cached):
        for end in self.ends(request, cached, request.num_tokens - 1):
            keys = self.needs(request.block_hashes, end, cached)
            found = {self.tier.lookup(key, None) for key in keys}
            if LookupResult.MISS not in found:
                return (None if LookupResult.HIT_PENDING in found else end - cached), True
        return 0, False

    def update_state_after_alloc(self, request, blocks, loaded):
        pass

    def build_connector_meta(self, scheduler_output):
        pass

    def update_connector_output(self, connector_output):
        """A chunk reaches its row some steps after it was computed."""
        for name, status in list(self.status.items()):
            context = status.make_req_context()
            if status.unstored and (room := self.tier.prepare_write(status.unstored, context)):
                job = {key: status.unstored[key] for key in room.keys_to_store}
                last = dict([job.popitem()]) if job else {}
                status.unstored, status.transfer_jobs = {}, [last, job, None]
            is_stalled = status.stalls and len(status.transfer_jobs) == 1
            if status.transfer_jobs and not is_stalled and (job := status.transfer_jobs.pop()):
                for key, pages in job.items():
                    for place, page in zip(self.places(key), pages, strict=True):
                        place[:] = page
                self.tier.complete_write(job, context, True)
            status.tries += status.has_ended
            # vLLM tries to store a finished request's chunks for as long as that may succeed.
            is_draining = status.unstored and status.tries < DRAIN_STEPS
            context.is_finished = status.has_ended and not is_draining
            if context.is_finished and not status.transfer_jobs:
                del self.status[name]

    def places(self, key):
        row = self.tier.row(key)
        for rank in range(self.ranks):
            for it in refs(key[-1]):
                yield row[(2 * rank + it.tensor_idx) * TENSOR_BYTES :][: it.page_size_bytes]

    def request_finished_all_groups(self, request, block_ids):
        self.status[request.request_id].has_ended = True
        return False, None

    def has_pending_push_work(self):
        return bool(self.status)

    def reset_cache(self):
        assert not any(it.readers for it in self.tier.chunks.values())
        self.tier.free += (it.row for it in self.tier.chunks.values())
        self.tier.chunks.clear()


def modules(connector):
    base = {"LookupResult": LookupResult, "ReqContext": str, "make_offload_key": make_offload_key}
    base["OffloadPolicy"] = enum.Enum("OffloadPolicy", "CHUNK_LEVEL REQUEST_LEVEL")
    offloading = {"OffloadingConnector": type("OffloadingConnector", (Offloading, connector), {})}
    factory = {"KVConnectorFactory": Fields(register_connector=lambda *_: None)}
    return {
        "vllm.distributed.kv_transfer.kv_connector.factory": factory,
        "vllm.v1.kv_offload.base": base,
        "vllm.distributed.kv_transfer.kv_connector.v1.offloading_connector": offloading,
    }


def configure(args, config, cache):
    groups = [group_config(*it) for it in enumerate(args.tier.split(","))]
    spec = cache.kv_cache_groups[0].kv_cache_spec
    cache.kv_cache_groups = [
        Fields(kv_cache_spec=spec, layer_names=["layer"], offloading=it) for it in groups
    ]
    full = (it for it in groups if not it.sliding_window_size_in_chunks)
    cache.host_rows = sum(args.tokens // it.tokens_per_chunk for it in full)
    # In 0.32, every connector is given the first one's.
    is_mixed_up = args.second_connector == "NixlPullConnector" and args.release == "0.32.0"
    cache.partners_handshake = {(0, 0): Fields()} if is_mixed_up else {}
    cache.host_file = f"{args.socket}.mmap"
    config.num_hash_lookahead_tokens, config.attention_config = args.lookahead, None
    vars(config.cache_config).setdefault("prefix_caching_hash_algo", "sha256")
    if args.drafter:
        drafter = Fields(model=args.drafter, hf_config=Fields(to_dict=dict))
        config.speculative_config = Fields(draft_model_config=drafter)


class Engine:
    """Every request takes one step."""

    def __init__(self, connector, config, cache):
        self.inbox, self.waiting, self.device, self.queries = queue.Queue(), [], {}, 0
        self.lookahead, handshake = config.num_hash_lookahead_tokens, {}
        self.scheduler = connector(config, "scheduler", cache)
        for rank in range(self.scheduler.ranks):
            worker = connector(config, rank, cache)
            worker.register_kv_caches({"layer": Fields(dtype="", shape=(), device=Fields(type=""))})
            handshake[0, rank] = worker.get_handshake_metadata()
        self.scheduler.set_xfer_handshake_metadata_pp_aware(handshake | cache.partners_handshake)
        self.blocks = cache.num_blocks

    def used_blocks(self):
        return sum(bool(it.readers) for it in list(self.scheduler.tier.chunks.values()))

    def run(self):
        while True:
            is_idle = not self.waiting and not self.scheduler.has_pending_push_work()
            while is_idle or not self.inbox.empty():
                for request in self.inbox.get():
                    self.add(request)
                is_idle = False
            self.step()
            time.sleep(0.001)

    def add(self, request):
        if request.body.get("reset"):
            self.scheduler.reset_cache()
        request.block_hashes = list(chained(request.salt, request.seen, self.lookahead))
        request.contents = list(chained(request.weights, request.seen, self.lookahead))
        request.is_finished = lambda: hasattr(request, "answer")
        self.scheduler.on_new_request(request)
        self.waiting.append(request)

    def schedule(self, request):
        it, hashes = self.scheduler, request.block_hashes
        ends = it.ends(request, 0, request.num_tokens - 1)
        held = next((end for end in ends if it.needs(hashes, end).keys() <= self.device.keys()), 0)
        loaded, _ = it.get_num_new_matched_tokens(request, held)
        self.queries += request.num_tokens - held
        if loaded is None:
            return False
        it.update_state_after_alloc(request, None, loaded)
        request.cached, keys = held + loaded, it.needs(hashes, held + loaded, held)
        it.tier.complete_read(keys, it.tier.prepare_read(keys, None))
        self.device |= {key: list(map(bytes, it.places(key))) for key in keys}
        return True

    def step(self):
        request = next(filter(self.schedule, self.waiting), None)
        text = request and self.forward(request)
        self.scheduler.build_connector_meta(None)
        self.scheduler.update_connector_output(None)
        if request:
            self.waiting.remove(request)
            _, request.answer = self.scheduler.request_finished_all_groups(request, None)
            request.replies.put(text)

    def forward(self, request):
        time.sleep((request.num_tokens - request.cached) / TOKENS_PER_S)
        it, checksum, chunks = self.scheduler, zlib.crc32(repr(request.all_token_ids).encode()), {}
        end = next(iter(it.ends(request, 0, request.num_tokens)), 0)
        for key, (group, at) in it.needs(request.block_hashes, end).items():
            if at * HASH_TOKENS >= request.cached:
                sizes = enumerate(it.ranks * [ref.page_size_bytes for ref in refs(group)])
                marked = ((bytes([group, n]) + request.contents[at][2:], size) for n, size in sizes)
                self.device[key] = [content * (size // len(content)) for content, size in marked]
            chunks[key] = self.device[key]
            checksum = zlib.crc32(b"".join(chunks[key]), checksum)
        self.device, it.status[request.request_id].unstored = chunks, dict(chunks)
        return f"{checksum:08x}"
