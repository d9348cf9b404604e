# An embedding was that of another tenant's image

**Found by** an independent test (by a model), on vLLM 0.32.

**How it showed.** Two tenants embedded different images, each with `"uuid": "page-1"`. The second got the vector of the first's.

**Cause.** vLLM files processed media under the client's `uuid`, in caches that take no salt. The bridge removed that only from a single chat in `messages`. Embeddings also take chats in `input`, and batches of chats, and rankings take parts in `query` and `documents`.

**Fix.** Lists no longer change what an object is taken for. In an embedding or ranking every field is searched, and any object that could be a part loses its ids. The arguments of tool calls keep theirs, since they are rendered. An id below 16 levels gets a 400.

**Other tables,** by vLLM 0.32's source. Without a `uuid`, the key is a hash of the content and of the request's processing options. An image's EXIF id counts only as a Python object, which no file can hold. `ec_transfer_params`, `kv_transfer_params`, `request_id` and `session_id` were removed already. The download cache, which `VLLM_MEDIA_CACHE` turns on, goes by the whole URL.

**Tests.** tests/tenants/test_media_ids.py, and those of bridge/src/scrub.rs.

**Cost.** Three byte searches over each field of an embedding or ranking.

**Also** (`planted_vector_answers_unlabelled_image`, by another such test). A client could give the hash of an image as its `uuid`, and so plant a vector for tenants that sent none. The same fix covers it.
