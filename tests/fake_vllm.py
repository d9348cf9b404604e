"""An engine that drives the real plug-in as vLLM does, with no model, vLLM or PyTorch.

A block's bytes follow from the weights and every token so far. An answer is a checksum of the
blocks that its prompt has in the cache, so any wrong byte among them changes it.
"""

import argparse
import fcntl
import functools
import hashlib
import itertools
import json
import os
import queue
import re
import subprocess
import sys
import threading
import time
import types
import zlib
from collections import OrderedDict, defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace as Fields
from typing import ClassVar

import fake_host_tier

BLOCK_TOKENS, BLOCK_BYTES, TOKENS_PER_S = 128, 128 << 10, 10_000
# Stored blocks are named by this, and a recorded folder must fit any machine.
CPU_FLAGS = "fpu sse2 avx2"


class Rows(list):
    """As much of a tensor of blocks as the plug-in uses."""

    device = Fields(type="cpu")

    @classmethod
    def of(cls, memory, width=BLOCK_BYTES):
        return cls(memoryview(memory)[at : at + width] for at in range(0, len(memory), width))

    @property
    def shape(self):
        return len(self), 1, BLOCK_BYTES

    def narrow(self, _, start, length):
        return Rows(row[start : start + length] for row in self)

    def numpy(self, *_):
        return self

    unflatten = numpy

    def __getitem__(self, at):
        found = super().__getitem__(at)
        return Rows(found) if isinstance(at, slice) else found

    def __setitem__(self, row, value):
        if self[row]:
            time.sleep(args.copy_ms / 1000)
            self[row][:] = value


class Pool:
    """vLLM's pool of blocks."""

    enable_caching, hash_block_size, null_block = True, BLOCK_TOKENS, None

    def __init__(self, count):
        # The next to be evicted comes first.
        self.free = OrderedDict((n, Fields(block_id=n, ref_cnt=0, name=None)) for n in range(count))
        self.cached = defaultdict(dict)

    def get_num_free_blocks(self):
        return len(self.free)

    def get_cached_block(self, block_hash, kv_cache_group_ids):
        return list(self.cached[block_hash, *kv_cache_group_ids].values())[:1]

    def get_new_blocks(self, num_blocks):
        blocks = [self.free.popitem(last=False)[1] for _ in range(num_blocks)]
        for block in blocks:
            self.cached[block.name].pop(block.block_id, None)
            block.name, block.ref_cnt = None, 1
        return blocks

    def cache_full_blocks(
        self, request, blocks, num_cached_blocks, num_full_blocks, block_size, kv_cache_group_id
    ):
        new = slice(num_cached_blocks, num_full_blocks)
        for name, block in zip(request.block_hashes[new], blocks[new], strict=True):
            block.name = name, kv_cache_group_id
            self.cached[block.name][block.block_id] = block

    def touch(self, blocks):
        for block in blocks:
            self.free.pop(block.block_id, None)
            block.ref_cnt += 1

    def free_blocks(self, ordered_blocks):
        for block in ordered_blocks:
            block.ref_cnt -= 1
            assert block.ref_cnt >= 0
            if not block.ref_cnt:
                self.free[block.block_id] = block
                self.free.move_to_end(block.block_id, last=block.name is not None)


class Connector:
    def __init__(self, *_):
        self.metadata = None

    def bind_connector_metadata(self, metadata):
        self.metadata = metadata

    def _get_connector_metadata(self):
        return self.metadata


class Group:
    """The ranks take turns here, from the first."""

    rank_in_group, world_size, sent = 0, 1, None

    @classmethod
    def broadcast_object(cls, value):
        cls.sent = cls.sent if cls.rank_in_group else value
        return cls.sent


def from_buffer(memory, dtype):
    return Fields(view=lambda _, width: Rows.of(memory, width))


def import_plugin(is_in_development):
    base = {name: type(name, (), {}) for name in ["KVConnectorMetadata", "SupportsHMA"]}
    base |= {"KVConnectorWorkerMetadata": object, "KVConnectorBase_V1": Connector}
    envs = Fields(VLLM_SERVER_DEV_MODE=is_in_development, VLLM_SSM_CONV_STATE_LAYOUT=None)
    for name, fields in {
        "torch": {"uint8": None, "frombuffer": from_buffer},
        "vllm": {"__version__": args.release, "envs": envs},
        "vllm.distributed": {"get_tp_group": Group},
        "vllm.distributed.kv_transfer.kv_connector.v1.base": base,
        **fake_host_tier.modules(Connector),
    }.items():
        sys.modules[name] = types.ModuleType(name)
        vars(sys.modules[name]).update(fields)
    # As in conda's Python.
    vars(os).pop("memfd_create", None)
    vars(fcntl).pop("F_ADD_SEALS", None)
    sys.path.append(str(Path(__file__).resolve().parent.parent / "plugins/vllm"))
    import quillpath_vllm.tier

    quillpath_vllm.layout.view_pages = lambda _, layers, __: ([layers["layer"].rows], ["layer"])
    cpuinfo = Fields(read_text=lambda: f"processor\t: 0\nflags\t\t: {args.cpu_flags}\n")
    quillpath_vllm.layout.Path = {"/proc/cpuinfo": cpuinfo}.get
    return quillpath_vllm.tier.QuillpathTier if args.tier else quillpath_vllm.QuillpathConnector


class VllmConfig(Fields):
    def connector(self, is_in_development):
        return import_plugin(is_in_development)


class MultiConnector(Connector):
    def make(self, connector, *arguments):
        self._connectors = [type(args.second_connector, (), {})(), connector(*arguments)]
        return self._connectors[-1]


class FullAttentionSpec(Fields):
    pass


class SlidingWindowSpec(Fields):
    pass


class MambaSpec(Fields):
    pass


def configuration(args, settings, index):
    ranks = dict.fromkeys(["data", "prefill_context", "decode_context"], 1)
    ranks |= {"tensor": args.ranks, "pipeline": args.stages}
    ranks = {f"{kind}_parallel_size": size for kind, size in ranks.items()}
    model = Fields(model=args.weights, dtype=args.dtype, hf_config=Fields(to_dict=dict))
    vars(model).update(dict.fromkeys(["use_mla", "model_impl", "quantization", "model_weights"]))
    vars(model).update(dict.fromkeys(["runner_type", "convert_type", "quantization_config"]))
    model.max_model_len, model.trust_remote_code, model.model_class_overrides = 4096, False, {}
    worker = {"worker_cls": "vllm.v1.worker.cpu_worker.CPUWorker", "worker_extension_cls": ""}
    backend = Fields(get_name=str, is_sparse=lambda: args.sparse)
    attention = type(args.layer, (Fields,), {})(attn_backend=backend, kv_cache_dtype=args.encoding)
    attention.get_attn_backend = lambda: backend
    config = VllmConfig(
        kv_transfer_config=Fields(kv_connector_extra_config=settings, kv_role="kv_both"),
        parallel_config=Fields(
            **ranks,
            **worker,
            rank=0,
            data_parallel_index=index,
            enable_expert_parallel=False,
            nnodes=1,
            distributed_executor_backend="uni",
        ),
        scheduler_config=Fields(policy="fcfs", scheduler_cls=None),
        additional_config={},
        aux_output_config=Fields(enable_return_routed_experts=False),
        model_config=model,
        load_config=Fields(load_format="auto", model_loader_extra_config={}),
        cache_config=Fields(
            cache_dtype="auto", enable_prefix_caching=True, kv_sharing_fast_prefill=False
        ),
        compilation_config=Fields(static_forward_context={"layer": attention}),
        speculative_config=None,
        mamba_config=None,
        lora_config=Fields(max_loras=1) if args.enable_lora else None,
        weight_transfer_config=None,
    )
    for setting in args.set:
        part, name, value = re.split("[.=]", setting, maxsplit=2)
        setattr(getattr(config, part), name, value)
    spec = FullAttentionSpec(block_size=BLOCK_TOKENS, page_size_bytes=BLOCK_BYTES)
    spec.sliding_window = spec.attention_chunk_size = spec.non_causal = None
    window = SlidingWindowSpec(block_size=BLOCK_TOKENS, sliding_window=args.window * BLOCK_TOKENS)
    specs = [spec, window] if args.window else [spec]
    if args.state:
        specs += [MambaSpec(block_size=BLOCK_TOKENS, mamba_type=Fields(name=args.state))]
    cache = Fields(
        kv_cache_groups=[Fields(kv_cache_spec=it, layer_names=["layer"]) for it in specs],
        num_blocks=args.tokens // BLOCK_TOKENS,
        hash_block_size=BLOCK_TOKENS,
        kv_cache_layout="plain",
    )
    if args.tier:
        fake_host_tier.configure(args, config, cache)
    return config, cache


def chained(seed, tokens):
    for start in range(0, len(tokens) - BLOCK_TOKENS + 1, BLOCK_TOKENS):
        seed = hashlib.sha256(repr((seed, tokens[start : start + BLOCK_TOKENS])).encode()).digest()
        yield seed


class Request:
    names = itertools.count()
    prompt_embeds, num_preemptions, shared_prefix_boundary = None, 0, 0
    skip_reading_prefix_cache = False

    def __init__(self, body, weights, adapters):
        self.request_id, self.replies = str(next(self.names)), queue.Queue()
        self.all_token_ids, self.num_tokens = body["prompt"], len(body["prompt"])
        self.kv_transfer_params = body.get("kv_transfer_params")
        path, adapter = adapters.get(body["model"], (None, None))
        self.lora_request = path and Fields(lora_path=path)
        # This stands for an image at that position, which the tokens do not show.
        at, image = body.get("image", (self.num_tokens, None))
        self.mm_features = [Fields(mm_position=Fields(offset=at))] if image else []
        seen = [*self.all_token_ids[:at], image, *self.all_token_ids[at + 1 :]]
        self.body, self.seen = body, seen[: self.num_tokens]
        self.salt, self.weights = (body.get("cache_salt"), path), (weights, adapter)
        self.block_hashes = list(chained(self.salt, self.seen))
        self.contents = list(chained(self.weights, self.seen))
        self.blocks, self.cached, self.num_prompt_tokens = {}, 0, self.num_tokens


def weights_in(folder):
    return [file.read_bytes() for file in Path(folder).glob("*.safetensors")]


class Engine:
    """Every request takes one step. As in vLLM, there is none while there is nothing to do."""

    def __init__(self, connector, config, cache):
        self.inbox, self.waiting, self.pinned = queue.Queue(), [], {}
        self.shards = [
            Rows.of(bytearray(cache.num_blocks * BLOCK_BYTES)) for _ in range(args.ranks)
        ]
        self.pool, self.blocks = Pool(cache.num_blocks), cache.num_blocks
        # How many exports there have been, and how many before each length of prompt ended.
        self.exports, self.exports_before = 0, {}
        handshake, self.queries = {}, 0
        self.scheduler, *self.workers = (
            connector(config, None, cache) for _ in range(1 + args.ranks)
        )
        for rank, (worker, rows) in enumerate(zip(self.workers, self.shards, strict=True)):
            Group.rank_in_group, Group.world_size = rank, args.ranks
            layer = Fields(rows=rows, dtype=args.dtype, shape=(), device=Fields(type="cpu"))
            worker.register_kv_caches({"layer": layer})
            handshake[0, rank] = worker.get_handshake_metadata()
        self.scheduler.bind_gpu_block_pool(self.pool)
        self.scheduler.set_xfer_handshake_metadata_pp_aware(handshake)

    def used_blocks(self):
        return self.blocks - len(self.pool.free)

    def run(self):
        while True:
            is_idle = not self.waiting and not self.scheduler.has_pending_push_work()
            while is_idle or not self.inbox.empty():
                self.waiting += self.inbox.get()
                is_idle = False
            self.step()
            time.sleep(0.001)

    def needs(self, end):
        """The groups and places of the blocks that a hit of so many needs."""
        window = range(max(0, end - args.window), end)
        return [(0, at) for at in range(end)] + [(1, at) for at in window]

    def longest_hit(self, request):
        for end in range((request.num_tokens - 1) // BLOCK_TOKENS, -1, -1):
            names = {it: (request.block_hashes[it[1]], [it[0]]) for it in self.needs(end)}
            found = {it: self.pool.get_cached_block(*name) for it, name in names.items()}
            if all(found.values()):
                return end * BLOCK_TOKENS, {it: blocks[0] for it, blocks in found.items()}

    def schedule(self, request):
        held, blocks = self.longest_hit(request)
        loaded, _ = self.scheduler.get_num_new_matched_tokens(request, held)
        self.queries += request.num_tokens - held
        new = [it for it in self.needs(len(request.block_hashes)) if it not in blocks]
        needed = len(new) + sum(not it.ref_cnt for it in blocks.values())
        if loaded is None or needed > len(self.pool.free):
            return False
        self.pool.touch(blocks.values())
        for (group, at), block in zip(new, self.pool.get_new_blocks(len(new)), strict=True):
            blocks[group, at] = block
            self.pool.cache_full_blocks(request, [block] * (at + 1), at, at + 1, None, group)
        self.scheduler.update_state_after_alloc(request, None, loaded)
        request.blocks, request.cached = blocks, held
        return True

    def step(self):
        # This stands for answers that need so many more blocks.
        if len(self.pool.free) < args.growth:
            self.scheduler.has_pending_block_frees()
        request = next(filter(self.schedule, self.waiting), None)
        tokens = {request.request_id: request.num_tokens - request.cached} if request else {}
        plan = Fields(num_scheduled_tokens=tokens)
        metadata = self.scheduler.build_connector_meta(plan)
        for worker in self.workers:
            worker.bind_connector_metadata(metadata)
        self.exports += sum(not job.is_load for job in metadata.jobs)
        text = request and self.forward(request)
        reports = list(filter(None, (it.build_connector_worker_meta() for it in self.workers)))
        copied = reports and functools.reduce(lambda all, one: all.aggregate(one), reports)
        self.scheduler.update_connector_output(Fields(kv_connector_worker_meta=copied))
        released = list(self.workers[0].get_finished(set())[0] or [])
        if request:
            self.waiting.remove(request)
            self.exports_before[request.num_tokens] = self.exports
            is_held, request.answer = self.scheduler.request_finished_all_groups(request, None)
            self.pinned[request.request_id] = request.blocks
            released += [] if is_held else [request.request_id]
            request.replies.put(text)
        for name in released:
            self.pool.free_blocks(reversed(self.pinned.pop(name).values()))

    def forward(self, request):
        time.sleep((request.num_tokens - request.cached) / TOKENS_PER_S)
        checksum = zlib.crc32(repr(request.all_token_ids).encode())
        for group, at in self.needs(len(request.block_hashes)):
            block, content = request.blocks[group, at].block_id, request.contents[at]
            for mark, rows in enumerate(self.shards, 16 * group):
                if at * BLOCK_TOKENS >= request.cached:
                    rows[block][:] = (bytes([mark]) + content[1:]) * (BLOCK_BYTES // len(content))
                checksum = zlib.crc32(rows[block], checksum)
        return f"{checksum:08x}"


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    prompt_lengths: ClassVar[list[int]] = []

    def do_GET(self):
        if self.path == "/exports":
            return self.reply(json.dumps(dict(ranks[0].exports_before)))
        if self.path == "/staged":
            memory = Path(ranks[0].workers[0].description.memory).read_bytes()
            return self.reply(str(len(memory) - memory.count(0)))
        names = ("small", args.name)
        cards = [{"id": name, "owned_by": "vllm", "max_model_len": args.context} for name in names]
        listed = (name for name, (folder, _) in adapters.items() if Path(folder).exists())
        cards += [{"id": name, "parent": "small"} for name in listed]
        sizes = f'num_gpu_blocks="{ranks[0].blocks}",block_size="{BLOCK_TOKENS}"'
        sizes += ',enable_extensible_kv_cache="True"'
        metrics = f"vllm:cache_config_info{{{sizes}}} 1\n"
        queries = sum(it.queries for it in ranks)
        metrics += f"vllm:external_prefix_cache_queries_total {queries}\n"
        metrics += f"vllm:prompt_tokens_total {sum(self.prompt_lengths)}\n"
        metrics += f"used_blocks {sum(it.used_blocks() for it in ranks)}\n"
        for index, kind in itertools.product(range(len(ranks)), ["running", "waiting"]):
            metrics += f'vllm:num_requests_{kind}{{engine="{index}"}} 0\n' if ranks[1:] else ""
        self.reply(metrics if self.path == "/metrics" else json.dumps({"data": cards}))

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["content-length"])))
        request, *others = (Request(body, weights, adapters) for _ in range(body.get("n", 1)))
        self.prompt_lengths.append(request.num_tokens)
        ranks[int(self.headers.get("x-data-parallel-rank", 0))].inbox.put([request, *others])
        (text,) = {it.replies.get() for it in [request, *others]}
        choice = {
            "text": text,
            "finish_reason": "length",
            "logprobs": {"top_logprobs": [{text: 0, "": -9}]},
        }
        usage = {"prompt_tokens": request.num_tokens, "completion_tokens": 1}
        usage["prompt_tokens_details"] = {"cached_tokens": request.cached}
        if not body.get("stream"):
            whole = {"choices": [choice], "usage": usage, "kv_transfer_params": request.answer}
            return self.reply(json.dumps(whole))
        events = [json.dumps({"choices": [choice]}), json.dumps({"usage": usage}), "[DONE]"]
        self.reply("".join(f"data: {event}\n\n" for event in events), "text/event-stream")

    def reply(self, text, content_type="application/json"):
        self.send_response(200)
        self.send_header("content-type", content_type)
        self.send_header("content-length", len(text))
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, *_):
        pass


def speak_as_later_releases(ahead):
    """Both ways, each message gains a field, and follows one that the other end does not know."""
    scheduler = sys.modules["quillpath_vllm.scheduler"]
    scheduler.RELEASE, scheduler.PROTOCOL = "9.0.0", scheduler.PROTOCOL + ahead
    scheduler.REQUIRES = scheduler.PROTOCOL - 1
    send, receive = scheduler.Link.send, scheduler.Link.receive

    def send_more(link, kind, **fields):
        send(link, "later", request="any")
        send(link, kind, **fields, later={"list": [1]})

    def receive_more(link):
        messages = receive(link)
        grown = ({kind: it | {"later": 1}} for one in messages or [] for kind, it in one.items())
        return messages and [{"later": {"request": "any"}}, *grown]

    scheduler.Link.send, scheduler.Link.receive = send_more, receive_more


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    for flag in ["name", "socket", "weights", "after-loading", "adapter", "dtype", "settings"]:
        parser.add_argument(f"--{flag}")
    for flag in ["port", "tokens", "ranks", "stages", "data-ranks"]:
        parser.add_argument(f"--{flag}", type=int, default=1)
    for flag in ["window", "copy-ms", "growth", "lookahead"]:
        parser.add_argument(f"--{flag}", type=int, default=0)
    for flag in ["development", "old-plugin", "enable-lora", "sparse"]:
        parser.add_argument(f"--{flag}", action="store_true")
    for flag, default in {"layer": "Attention", "encoding": "auto", "state": None}.items():
        parser.add_argument(f"--{flag}", default=default)
    parser.add_argument("--second-connector", nargs="?", const="NixlPullConnector")
    parser.add_argument("--tier", help="the cache groups behind a host tier, such as 128,32:5")
    parser.add_argument("--drafter")
    parser.add_argument("--release", default="0.32.0")
    parser.add_argument("--cpu-flags", default=CPU_FLAGS)
    parser.add_argument("--context", type=int, default=4096)
    parser.add_argument("--releases-ahead", type=int)
    parser.add_argument("--set", action="append", default=[], metavar="PART.NAME=TEXT")
    args = parser.parse_args()
    # As in vLLM, every rank gets what the plug-in adds to these when it is imported.
    settings = {"socket": args.socket} | json.loads(args.settings or "{}")
    configurations = [configuration(args, settings, index) for index in range(args.data_ranks)]
    connector = configurations[0][0].connector(args.development)
    if args.old_plugin:
        sys.modules["quillpath_vllm.scheduler"].PROTOCOL = 2
        connector.request_finished_all_groups = lambda *_: (False, None)
    if args.releases_ahead:
        speak_as_later_releases(args.releases_ahead)
    if args.second_connector:
        connector = functools.partial(MultiConnector().make, connector)
    weights = (weights_in(args.weights), args.dtype)
    adapters = {"tuned": (args.adapter, weights_in(args.adapter))} if args.adapter else {}
    if args.after_loading:
        time.sleep(0.1)
        subprocess.run(args.after_loading, shell=True, check=True)
    ranks = [
        (fake_host_tier.Engine if args.tier else Engine)(connector, *it) for it in configurations
    ]
    server = ThreadingHTTPServer(("127.0.0.1", args.port), Handler)
    for run in server.serve_forever, *(it.run for it in ranks[1:]):
        threading.Thread(target=run, daemon=True).start()
    ranks[0].run()
