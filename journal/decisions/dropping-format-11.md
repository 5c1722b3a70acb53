# Dropping live upgrades from format 11

**Decision:** A server writes format 12 or later from its first moment. Older data is opened with all servers stopped, and the code that reads it is in two `migration` packages.

## The problem

Each release added gates and none went: 29 constants for format 12 alone, tested in 51 places. A reader of `ProofHandover` met two protocols for one job. Formats 6 to 10 showed in 54 files.

## The options

| question | chosen | rejected |
| --- | --- | --- |
| How does an old cluster reach format 12? | Each lane starts in it, and `FormatFollower` tells the directory, as it does after a lost finalization. | Refusing old folders, which would make users run two releases. Waiting for `upgrade finalize`, which keeps every gate. |
| What if one server is upgraded while the others run? | It asks its seeds before it opens its folder, and stops if one works in an older format. An empty server stops after 5 s of such answers. | Deleting the probe, as a review proposed. The first hello in format 12 tells every server of `4ee577bd` that its cluster has finalized, and they would all stop. |
| Where do old decoders go? | One package in each module, which may both use and be used by others. | A package below all others. The decoders build present types, so it would have needed copies of those. |

Seventeen constants went. Those that remain decide how a stored entry is replayed.

## What it taught

- A link must still announce format 12, since an empty server of `7e778559` begins in 11.
- Most tests of the log had never named a format, and so ran in 11, which no new cluster wrote. Two failed once the gate for evacuations was gone. One expected room that format 12 keeps for moves. The other had an owner that wrote checkpoints without asking for room, which overdrew the reserve by 6 to 11 KB. With an owner that asks, as a replica does, about a quarter of a segment stayed free, for segments of 16 to 256 KiB.

## What is left

The probe asks only the seeds. If none of them runs, an upgraded server converts its folder, and the servers of `4ee577bd` that it then meets stop and ask for the newer release. No data is lost.

`DedupTable` still branches on format 6's floor. Its arithmetic is in `RisingFloor`, but a second table behind an interface would have put a call on every edit's path.
