# Reorganising the code without changing its behaviour

**Decision:** the tree was renamed and split into layered packages by a compiler-based script, in one step, and the group layer became a library with one entry class. **Commit:** `f188b4c`, with the comments in `b3826a3`. **Status:** still holds.

## The problem

A reader who knew the virtual synchrony papers could not find anything by its usual name. More than 60 classes were named by
metaphor, 19 names occurred more than once, the group layer was 80 files in one folder, and comments left out their subjects.

## How to move 1,100 files safely

- **Search and replace** could not work. `Outbox`, `Sender`, `Message` and `Recovery` each meant several things.
- **Moving by hand, package by package,** would have conflicted with the bug fixes that were under way.
- **A script on javac's tree API** was chosen. It resolves every identifier, renames classes and the variables named after them,
  rewrites imports, and makes public only what another package uses. It was rehearsed on each new commit while the fixes
  went on, so the move itself took minutes. It renamed about 480 types, and was not kept, since it has no further use.

The dependencies that pointed upward were then removed by hand: ten in the group layer, eight in `board`, and six in the server.
`ArchitectureTest` states the order of the packages. The price is that 69 files of the group layer are now public, where 12 were.

## The library's entry

The first idea was one class that owns the socket, the disk and the protocols. The simulator could not have used it, so the wiring would
have existed twice. There are therefore two layers. `GroupNode` is the whole protocol stack with no IO, which the simulator drives.
`GroupServer` adds a socket, a folder and the event loop, and is what a program uses, Tessera's server included. Tessera adds its
clients' requests to each turn through `EventLoopHooks`. An application implements four methods; the state hash defaults to a checksum of the snapshot.

## The evidence that nothing changed

`./tessera simulate --seeds 1..3000` prints a digest of every datagram, disk write and answer. It is `74f77ba042776843` at `ce7344d`,
before the move, and at `b3826a3`, after it. [The planted bugs](planted-bugs.md) were regenerated and hunted again.

## What went wrong

- The script renamed names in documents by their spelling, and chose the wrong class in eight places. A check that the name exists cannot find that; reading the diff did.
- A rule that renamed every `seat` to `memberIndex` also renamed a method in which "seat" was a verb.
- Planted bugs that still applied as patches no longer compiled, or landed on the wrong one of two identical lines. Their check now compiles them.
- Names that are stored or printed keep the old words, because changing them would change behaviour: `Roster.isDecreed`, the directory's
  `seats` and `graves`, some metric names and some log messages.
