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
from collections import OrderedDict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace as Fields

BLOCK_TOKENS, BLOCK_BYTES, TOKENS_PER_S = 128, 128 << 10, 10_000


class Rows:
    """As much of a tensor of blocks as the plug-in uses."""

    def __init__(self, memory):
        self.memory, self.shape = memoryview(memory), (len(memory) // BLOCK_BYTES, 1, BLOCK_BYTES)

    def reshape(self, *_):
        return self

    def __len__(self):
        return self.shape[0]

    def __getitem__(self, row):
        return self.memory[row * BLOCK_BYTES : (row + 1) * BLOCK_BYTES]

    def __setitem__(self, row, value):
        self[row][:] = value


class Connector:
    def __init__(self, *_):
        self.metadata = None

    def _get_connector_metadata(self):
        return self.metadata


class Group:
    """The ranks take turns here, from the first."""

    rank_in_group, world_size, sent = 0, 1, None

    @classmethod
    def broadcast_object(cls, value):
        cls.sent = cls.sent if cls.rank_in_group else value
        return cls.sent


def import_plugin(is_in_development):
    base = {name: type(name, (), {}) for name in ["KVConnectorMetadata", "SupportsHMA"]}
    base |= {"KVConnectorWorkerMetadata": object, "KVConnectorBase_V1": Connector}
    for name, fields in {
        "torch": {"uint8": None, "frombuffer": lambda memory, dtype: Rows(memory)},
        "vllm": {"__version__": "0.32.0", "envs": Fields(VLLM_SERVER_DEV_MODE=is_in_development)},
        "vllm.distributed": {"get_tp_group": Group},
        "vllm.distributed.kv_transfer.kv_connector.v1.base": base,
    }.items():
        sys.modules[name] = types.ModuleType(name)
        vars(sys.modules[name]).update(fields)
    # As in conda's Python.
    vars(os).pop("memfd_create", None)
    vars(fcntl).pop("F_ADD_SEALS", None)
    sys.path.append(str(Path(__file__).resolve().parent.parent / "plugins/vllm"))
    import quillpath_vllm

    quillpath_vllm.layout.view_blocks = lambda layers, *_: layers[0].rows
    return quillpath_vllm.QuillpathConnector


class VllmConfig(Fields):
    def connector(self, is_in_development):
        return import_plugin(is_in_development)


class MultiConnector(Connector):
    def make(self, connector, *arguments):
        return connector(*arguments)


class FullAttentionSpec(Fields):
    pass


def configuration(args):
    ranks = dict.fromkeys(["data", "prefill_context", "decode_context"], 1)
    ranks |= {"tensor": args.ranks, "pipeline": args.stages}
    ranks = {f"{kind}_parallel_size": size for kind, size in ranks.items()}
    model = Fields(model=args.weights, dtype=args.dtype, hf_config=Fields(to_dict=dict))
    vars(model).update(dict.fromkeys(["use_mla", "model_impl", "quantization", "model_weights"]))
    vars(model).update(dict.fromkeys(["runner_type", "convert_type", "quantization_config"]))
    model.max_model_len, model.trust_remote_code, model.model_class_overrides = 4096, False, {}
    worker = {"worker_cls": "vllm.v1.worker.cpu_worker.CPUWorker", "worker_extension_cls": ""}
    attention = Fields(attn_backend=Fields(get_name=str))
    config = VllmConfig(
        kv_transfer_config=Fields(kv_connector_extra_config={"socket": args.socket}, engine_id="e"),
        parallel_config=Fields(
            **ranks, **worker, rank=0, nnodes=1, distributed_executor_backend="uni"
        ),
        scheduler_config=Fields(policy="fcfs", scheduler_cls=None),
        additional_config={},
        model_config=model,
        load_config=Fields(load_format="auto", model_loader_extra_config={}),
        cache_config=Fields(
            cache_dtype="auto", enable_prefix_caching=True, kv_sharing_fast_prefill=False
        ),
        compilation_config=Fields(static_forward_context={"layer": attention}),
        speculative_config=None,
        lora_config=Fields(max_loras=1) if args.enable_lora else None,
        weight_transfer_config=None,
    )
    for setting in args.set:
        part, name, value = re.split("[.=]", setting, maxsplit=2)
        setattr(getattr(config, part), name, value)
    spec = FullAttentionSpec(block_size=BLOCK_TOKENS, page_size_bytes=BLOCK_BYTES)
    spec.sliding_window = spec.attention_chunk_size = spec.non_causal = None
    cache = Fields(
        kv_cache_groups=[Fields(kv_cache_spec=spec, layer_names=["layer"])],
        num_blocks=args.tokens // BLOCK_TOKENS,
        hash_block_size=BLOCK_TOKENS,
        kv_cache_layout="plain",
    )
    return config, cache


def chained(seed, tokens):
    for start in range(0, len(tokens) - BLOCK_TOKENS + 1, BLOCK_TOKENS):
        seed = hashlib.sha256(repr((seed, tokens[start : start + BLOCK_TOKENS])).encode()).digest()
        yield seed


class Request:
    names = itertools.count()
    prompt_embeds, num_preemptions, num_computed_tokens = None, 0, 0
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
        seen = seen[: self.num_tokens]
        self.block_hashes = list(chained((body.get("cache_salt"), path), seen))
        self.contents = list(chained((weights, adapter), seen))
        self.blocks, self.cached = [], 0


def weights_in(folder):
    return [file.read_bytes() for file in Path(folder).glob("*.safetensors")]


class Engine:
    """Every request takes one step. As in vLLM, there is none while there is nothing to do."""

    def __init__(self, connector, config, cache):
        self.inbox, self.waiting, self.pinned = queue.Queue(), [], {}
        self.shards = [Rows(bytearray(cache.num_blocks * BLOCK_BYTES)) for _ in range(args.ranks)]
        # Blocks by hash, the least recently used first. At the start, numbers stand for hashes.
        self.cached = OrderedDict((block, block) for block in range(cache.num_blocks))
        handshake, self.queries = {}, 0
        self.scheduler, *self.workers = (
            connector(config, None, cache) for _ in range(1 + args.ranks)
        )
        for rank, (worker, rows) in enumerate(zip(self.workers, self.shards, strict=True)):
            Group.rank_in_group, Group.world_size = rank, args.ranks
            layer = Fields(rows=rows, dtype=args.dtype, shape=(), device=Fields(type="cpu"))
            worker.register_kv_caches({"layer": layer})
            handshake[0, rank] = worker.get_handshake_metadata()
        self.scheduler.bind_gpu_block_pool(self)
        self.scheduler.set_xfer_handshake_metadata_pp_aware(handshake)

    def get_cached_block(self, name, _):
        return [Fields(block_id=self.cached[name])] if name in self.cached else None

    def run(self):
        while True:
            is_idle = not self.waiting and not self.scheduler.has_pending_push_work()
            while is_idle or not self.inbox.empty():
                self.waiting += self.inbox.get()
                is_idle = False
            self.step()
            time.sleep(0.001)

    def schedule(self, request):
        usable = request.block_hashes[: (request.num_tokens - 1) // BLOCK_TOKENS]
        held = len(list(itertools.takewhile(self.cached.__contains__, usable))) * BLOCK_TOKENS
        loaded, _ = self.scheduler.get_num_new_matched_tokens(request, held)
        self.queries += request.num_tokens - held
        needed = set(request.block_hashes).union(*self.pinned.values())
        if loaded is None or len(needed) > len(self.cached):
            return False
        for name in request.block_hashes:
            if name not in self.cached:
                evicted = next(it for it in self.cached if it not in needed)
                self.cached[name] = self.cached.pop(evicted)
        for name in reversed(request.block_hashes):
            self.cached.move_to_end(name)
        request.blocks = [self.cached[name] for name in request.block_hashes]
        blocks = Fields(get_block_ids=lambda: [request.blocks])
        self.scheduler.update_state_after_alloc(request, blocks, loaded)
        request.cached = request.num_computed_tokens = held + loaded
        return True

    def step(self):
        request = next(filter(self.schedule, self.waiting), None)
        tokens = {request.request_id: request.num_tokens - request.cached} if request else {}
        plan = Fields(num_scheduled_tokens=tokens)
        metadata, copied = self.scheduler.build_connector_meta(plan), None
        for worker in self.workers:
            worker.metadata = metadata
            worker.start_load_kv(None)
        text = request and self.forward(request)
        for worker in self.workers:
            worker.wait_for_save()
            report = worker.build_connector_worker_meta()
            copied = copied.aggregate(report) if copied else report
        self.scheduler.update_connector_output(Fields(kv_connector_worker_meta=copied))
        for name in self.workers[0].get_finished(set())[0] or []:
            del self.pinned[name]
        if request:
            self.waiting.remove(request)
            is_held, request.answer = self.scheduler.request_finished_all_groups(request, None)
            if is_held:
                self.pinned[request.request_id] = request.block_hashes
            request.replies.put(text)

    def forward(self, request):
        time.sleep((request.num_tokens - request.cached) / TOKENS_PER_S)
        checksum = zlib.crc32(repr(request.all_token_ids).encode())
        for index, (block, content) in enumerate(
            zip(request.blocks, request.contents, strict=True)
        ):
            for rank, rows in enumerate(self.shards):
                if index * BLOCK_TOKENS >= request.cached:
                    rows[block] = (bytes([rank]) + content[1:]) * (BLOCK_BYTES // len(content))
                checksum = zlib.crc32(rows[block], checksum)
        return f"{checksum:08x}"


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self):
        names = ("small", args.name)
        cards = [{"id": name, "owned_by": "vllm", "max_model_len": 4096} for name in names]
        listed = (name for name, (folder, _) in adapters.items() if Path(folder).exists())
        cards += [{"id": name, "parent": "small"} for name in listed]
        sizes = f'num_gpu_blocks="{len(engine.shards[0])}",block_size="{BLOCK_TOKENS}"'
        metrics = f"vllm:cache_config_info{{{sizes}}} 1\n"
        metrics += f"vllm:external_prefix_cache_queries_total {engine.queries}\n"
        self.reply(metrics if self.path == "/metrics" else json.dumps({"data": cards}))

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["content-length"])))
        request, *others = (Request(body, weights, adapters) for _ in range(body.get("n", 1)))
        engine.inbox.put([request, *others])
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
    for flag in ["name", "socket", "weights", "after-loading", "adapter", "dtype"]:
        parser.add_argument(f"--{flag}")
    for flag in ["port", "tokens", "ranks", "stages"]:
        parser.add_argument(f"--{flag}", type=int, default=1)
    for flag in ["development", "second-connector", "old-plugin", "enable-lora"]:
        parser.add_argument(f"--{flag}", action="store_true")
    parser.add_argument("--releases-ahead", type=int)
    parser.add_argument("--set", action="append", default=[], metavar="PART.NAME=TEXT")
    args = parser.parse_args()
    config, cache = configuration(args)
    connector = config.connector(args.development)
    if args.old_plugin:
        sys.modules["quillpath_vllm.scheduler"].PROTOCOL = 1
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
    engine = Engine(connector, config, cache)
    server = ThreadingHTTPServer(("127.0.0.1", args.port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    engine.run()
