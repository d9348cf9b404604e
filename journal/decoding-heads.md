# Decoding HTTP/2's heads

## The problem

A gateway puts many tenants' requests on one connection, and their heads share one table of compressed fields. A decoder that gives up on one head loses that table, and so [ends every stream](bugs/odd_header_ends_h2_connection.md). It must therefore read any head to its end, whatever bytes it holds and however long it is, in bounded memory.

## The options

| Option | Outcome |
|---|---|
| Keep `h2`'s decoder | It builds a checked name and value for each field, fails on the first bad one, and is not exported. It also gives up on a head of a few times the limit |
| Declare a table of no bytes, and give each head a fresh codec | Not built. A client may use the usual table until it has read the router's settings, and every request would send all its fields in full |
| `loona-hpack` 0.4.3 | It gives plain bytes, but needs a whole head in memory, so some length would still end the connection. It also builds its hash tables of Huffman codes again for each string. That was read in its source, and not timed |
| **Our own table and numbers, with `httlib-huffman` for strings** | Chosen. It is about 150 lines, takes a head in pieces, and passes over a string of more than 32 KiB without keeping it. Such a string cannot fit in the table, so its only effect is to empty that |

`httlib-huffman` is old, but it is small, has no dependencies, and its code is fixed by the RFC. Its speed against `h2`'s was not measured.

## How it is checked

- `loona-hpack` is the oracle of a property test, which compares each field and the whole table after it, with any bytes, cut anywhere.
- `h2`'s codec and server are still the oracles for frames and requests, up to a head that they do not read to its end.
- Python's `hpack` and HAProxy are the encoders in the tests of a real router.

A block that cannot be decompressed at all still ends its connection, as RFC 9113 demands. That is a fault of the gateway's encoder, which none of its clients can cause.
