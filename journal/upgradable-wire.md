# A wire that can be upgraded in place

**The problem.** Frames were postcard, which has no names and no lengths. A reader that met one more field took it for the next value, so nodes demanded an equal
wire version. That went from 5 to 9 in four releases, and each needed every node restarted at once. The last needed engines restarted too. All four called themselves 0.1.0.

We wanted a node to work with the next release and keep no code for the old one, a new field to stay one line with serde's derives, and under 3% more CPU for a token.

## The encoding

Each cell is a message's bytes, then the nanoseconds to encode and to decode it. They are the best of 40 rounds on one core of a busy machine, from a small program that was not kept.
A second run was within 20%, but for the events, which were up to 50% slower to encode.

| | One token | An engine's event of 250 bytes | A load | 16 index events | Skips a new field | A bare variant can gain one |
|---|---|---|---|---|---|---|
| postcard, as before | 10, 14 + 48 | 257, 20 + 57 | 72, 55 + 177 | 928, 352 + 395 | No | No |
| **Ours** | 12, 22 + 53 | 265, 20 + 59 | 80, 86 + 183 | 956, 337 + 480 | Yes | Yes |
| MessagePack (rmp-serde), arrays | 27, 35 + 117 | 274, 22 + 108 | 100, 144 + 351 | 1,096, 396 + 1,237 | No | No |
| The same, with names | 27, 35 + 116 | 274, 21 + 107 | 418, 222 + 755 | 1,482, 464 + 1,537 | Yes | No |
| fcode | 17, 18 + 146 | 259, 21 + 82 | 97, 64 + 359 | 968, 415 + 865 | Yes | Yes |
| serde-brief | 37, 29 + 190 | 279, 37 + 221 | 478, 458 + 1,000 | 1,611, 817 + 2,457 | Yes | No |

Protocol Buffers were not measured: every message would have needed a second type, or numbers on all its fields.

We expected tokens to decide this, and they do not. Any row would be under 3% of a router's and a worker's time together. Loads and events do: every router takes them from every node,
and names make a load six times as large. fcode came closest, at twice the time to decode those. Ours is postcard with a length on each struct and variant, in about 500 lines.
It can also tell an unknown variant from a damaged frame, which decides between passing a message over and closing the link.

**The cost of a token.** With 400 to 800 streams at 50 tokens a second, release 92908b1b spent 18 to 29 µs of its router and 1.9 to 3.7 µs of its workers on a token, on a busy machine.
The router's best published figure is 7.4 µs. Even if each token has a message to itself, the encoding adds 8 ns to a worker and 5 ns to a router: 0.4% and 0.07% of the least of those.
That is far below the noise between two runs of a cluster, so it is worked out, and was not seen end to end.

**Lengths.** A record's length is known only at its end. Leaving one byte and moving the body if that is too few would copy a 16 MiB prompt once for each level above it.
So four are left. A short body moves up, and a long one pads its length.

## What is not automatic

| First idea | Why not | What is done |
|---|---|---|
| Give any missing field a zero | An enum's first variant is not its default, and `ledger.json` needs a real default anyway | `#[serde(default)]`, which the pins demand |
| Drop an unknown item from any list | A store answers an offer by position, so a dropped item would shift the counts | Lists opt in, with `known_items`. Only events do |
| `#[serde(other)]` | It must be the last variant, so its number would pass to the next new one | The whole message is passed over |
| Pass over an unknown bulk request | Raw records may follow it, and its sender may wait for a reply | The link ends, so the sender fails at once |
| Have old nodes carry the ledger's unknown fields | They cannot merge what they do not understand | One release keeps a field, and the next sets it |

A sender asks its link whether the peer `knows` a `Feature`. Features are one growing list, so a greeting needs two numbers: the newest that a node knows, and the oldest that it requires.
Releases are too far apart when one's second is above the other's first. A proof covers the greeting's bytes, including fields that the reader does not know.

## The plug-in

Its lines are JSON, and looked extensible. They were not. The bridge declined a plug-in at any unknown message, and an unknown field in an offer would have raised an error inside vLLM's scheduler.
The protocol's number was also hashed into every block's identity, so raising it would have put all stored blocks out of reach. That number is now frozen.

## The commit

A build script in the last crate finds it, so a new commit rebuilds only that crate. It takes `SOURCE_COMMIT`, or what `git archive` wrote into the script, or asks Git.
An image's build is given only `HEAD` and the refs, which is enough for that. A test builds from those files, but no image has been built. Uncommitted changes are not shown.

## Tests

The pins walk each message's `Deserialize`, so a new type needs no sample. They record every leaf's place, name and type, and a frame for every variant. Frames alone would miss two numbers that change places,
and shapes alone a missing default. Five bad changes were tried, and each failed with the rule. A new field with a default passed.

The upgrade's test patches a copy of the source into a next release, with a feature, a gated message and two fields of the ledger. That build also adds a field to every record, and an unknown
variant before every event and every plain send. Unoptimised, and sharing the debug build's dependencies, it takes 28 s and 90 CPU-seconds.
Three routers, three workers, three stores and two bridges were replaced in turn and rolled back under ten streaming clients. No request failed and no block was lost. The same held once with nine routers set to divide the index.
It found no fault in the product.
