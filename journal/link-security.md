# What a link between nodes proves

**The problem.** Links carry prompts, blocks and events. Whoever can join as a worker reads prompts and
writes answers, so nothing may move until both ends are known to belong to the cluster. That has to be true
by default, with no certificates to make first, and cheap enough for 2,400 nodes that dial a restarted
router at once.

## Options

| | Set-up | Why not alone |
|---|---|---|
| Send a bearer token | One file | A node that dials a wrong address gives the token away |
| Mutual TLS only | An authority, and a certificate for each node | Too much to ask of a first cluster, so people would turn it off |
| **Challenge and response on a shared secret, with TLS on offer** | One file, which `up` makes | Without TLS it neither hides nor protects what follows |

These were weighed by argument. We measured none but the last.

## The handshake

Each side sends a greeting with the wire version and 32 random bytes. Each then sends an HMAC-SHA256 of its
side, both greetings and, under TLS, a value exported from the session's keys.

- The **side** is in the proof, so a listener that sends a dialler's own bytes back proves nothing. A test
  does exactly that.
- Both **challenges** are in it, so a recorded proof fails on the next connection.
- The **dialler goes first.** A stranger who connects gets zeros, and so nothing to guess the secret against.
  A stranger who is *dialled* does get one proof, which is why a secret must have 16 bytes or more.
- The **exported value** ties the proofs to one TLS session. Someone with a certificate from the same authority,
  but no secret, cannot pass proofs between two sessions. So listeners need not ask for client certificates.
- The greeting is **plain, and comes before TLS.** A node with another version, or without TLS, then hears
  "it speaks wire version 3" or "only one of the two nodes has --cluster-tls-cert" instead of a TLS alert.
  Nothing is negotiated, so there is nothing to downgrade: each side insists on its own setting.

Certificates name the cluster (`quillpath`), not a host. Nodes learn each other's addresses from routers as
they run, so a host name in a certificate would be checked against a name that the cluster itself supplied.

## What it does not give

Without TLS, someone on the path can read a link, or take it over after the handshake. Block digests still
stop a changed block from being used, but an answer's tokens have no such check. All nodes share one secret, so
any of them can claim any role: a store that is broken into can join as a worker. Changing the secret needs a
restart of every node.

## Bounds

Before the proof, a connection costs a task and a few hundred bytes, for at most 3 s, and at most 1,024 are
served at once. No frame is parsed until then. After it, a frame's buffer grows with the bytes that arrive and
not with the length that its header claims. Reads go through 64 KiB on the stack, so an idle link holds no
buffer at all. A buffer of that size for each of a router's 4,800 links would be 300 MB.
