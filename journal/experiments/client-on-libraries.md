# The Java client on Jackson and Netty's codec

**Result:** The client reads JSON with Jackson and leaves frames to Netty. That costs about 2 µs of processor time for each edit. Its former parser and frames now serve only the load generator, in `tessera.bench.wire`.

## Why

The client had 510 lines of its own for this, [written for the generator](generator-speed.md), which has had [its own client](lean-planners.md) since. They were to stay only if users would notice their loss.

## The measurement

One session sent edits of 110 bytes to the generator's `NullServer`, on three cores of a very busy machine. The two clients took turns. Processor time is the whole client process's, over the last 150,000 of 450,000 edits, with 64 in flight.

| client | µs of processor time for an edit | median µs of a lone edit |
| --- | --- | --- |
| own parser and frames | 5.5, 5.6, 4.8 | 46, 34, 22 |
| Jackson and Netty | 6.9, 7.3, 7.9 | 40, 82, 55 |

The second column is too noisy to rank, and a real edit takes 2 ms. One core still sends over 100,000 edits a second. Watches were not measured. The generator uses the library in runs with faults, so those need up to half as much processor time again.

## What needed care

- Netty decodes all the frames of one read even after a handler has thrown. The connection drops the rest itself, or a watch would have a gap.
- Jackson's defaults limit names, numbers and strings, and collect all names in a table. States are users' data, so all that is off.
- States and operations are passed on as written, by the parser's offsets. `JsonInputTest` tries each kind of value across the borders of its buffer.
