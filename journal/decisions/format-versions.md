# Detecting changes to the wire and disk formats

[The active format](version-gate.md) has replaced the rule that a logged change takes two releases.

**Decision:** All format versions are declared in `Formats`. A test encodes a sample of every record, found by
reflection, and fails if the bytes differ from the latest release's while the version does not. **Commit:** `036bf32`.
**Status:** still holds.

**The problem.** There were four format version numbers, in four classes. Those of the network protocol and the log were
still 1 after their formats had changed many times, because no test failed when a format changed. All versions now come
from `Formats`, and start above any number that was used before.

**Options for the test.**

- *A hash of a simulated run* covers everything, and changes with every timer.
- *Samples written by hand* are exact, but a new message has none until somebody remembers.
- **Samples found by reflection**: some 190 lines. Each record that can encode itself is filled with distinct values and encoded. The log and a link are recorded as they really
  write. Classes that write their own state can't be filled that way, so the kinds of field that they write stand in for bytes. That misses two
  fields of one kind changing places, and can object to a harmless refactoring.

The record is of the latest *release*, not of the last commit, so a version is raised once between releases and not at each change. The price is that
further changes to that format go unnoticed until the next release; `release/upgrade-test` is what covers those.

**Tried on a copy of the tree**, with a release named. A field added to the heartbeat and one to the identity record failed the test, each by name. With the versions raised it
passed, and so did the upgrade test, in 88 s with both builds. A build that spoke only a later wire version was turned away with one line at each end, and its
log stopped the older build with one line.

**Why two releases for an entry.** Negotiation settles what two servers say to each other. But an entry is logged, passed on to third servers and read again after a downgrade,
so no pair can agree on it. A version for the whole cluster, raised in the directory once all have upgraded, would save a release. It would also put the directory on
the path of every format, and is left until a change needs it.

**The archive has no launcher of its own.** It carries `./tessera`, which skips the build when it finds a `VERSION` file, so the JVM's options can't drift apart.
