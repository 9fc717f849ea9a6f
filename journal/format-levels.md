# Changing formats during a rolling upgrade

## Problem

Release 0.2.0 adds fields to manifests and peer messages. In 0.1.0 (ba81c77) structs have no tags, decoders refuse trailing bytes and unknown
envelope versions, and neither heartbeats nor the handshake have a version field. One new field in a manifest makes that database `CORRUPT` on
every old node. The options below were compared by reading the 0.1.0 decoders; only the chosen ones were built.

## How a node announces its level

| Option | Result |
|---|---|
| A new field or version of the heartbeat or handshake | An old node refuses the connection, and treats the heartbeat as damaged. |
| A second object for each node | A rollback leaves it behind, so it must be joined with the heartbeat: twice the GETs, and nothing for a peer known from a redirect. |
| A new peer call | Says nothing about a paused or restarting node. |
| **A marker in the incarnation id** | Old nodes store and relay it unchanged. No request. 64 random bits remain, and an old id matches with probability 2^-56. |

## When the cluster's level rises

The membership view is not enough: it drops heartbeats after a minute, and is empty for a region whose bucket is unreachable. An explicit
command is safe, but a forgotten one would leave the fixes that need new fields off. The level is therefore a stored object, raised
when no heartbeat of the last hour is old. An hour is when heartbeats are deleted anyway. After the upgrade this costs one GET per start.

The price is that rollback ends seconds after the last node is upgraded, unless the operator sets `max_format_level`. Nothing can make 0.1.0
refuse to start, so the other nodes only keep it out of placement.

## How a struct gains a field

| Option | Result |
|---|---|
| Optional fields at the end of each struct | Ambiguous for nested structs, such as the elements of a snapshot's layer list. |
| A marker before each extended struct | It must be invalid for old decoders, which takes 10 bytes for each layer. |
| A version passed through every codec | Peer messages have no place for it, and it changes every codec's signature. |
| **One trailer after the outermost value** | No bytes with defaults, any depth, and an old decoder refuses it. Writing such a struct in the middle of a buffer is a compile error. |

## Wrong guess

The first fixture generator expected repeated writes and sleeps to cause a compaction. After 100 sleeps none had run: only a database that is still
in use 2 s after its wake is compacted. The generator now reads until the layer count falls.
