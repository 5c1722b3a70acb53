# The berth plan: validating an edit on a draft before applying it

**Decision:** An edit is validated on a draft that overlays the plan, so a rejected edit has nothing to undo. The state
hash is a sum over the plan's parts, so an edit updates it incrementally. **Commit:** `018eba7`. **Status:** partly
superseded by [berth-plan-speed](../experiments/berth-plan-speed.md): flat arrays replaced the storage described here, and an edit of
one call skips the draft. The validation rules and the hash are unchanged.

**The problem.** The berth plan is a built-in application. It schedules *calls* (visits of ships) on berths and
cranes. An edit may have several operations and is validated only after the last one. It must change nothing if it is
rejected, and it must not scan the whole plan. A server must hold 10,000 plans of up to 200 calls within 1 GiB.

**A draft, not an undo log.** The first plan was to change the state and roll back. But half way
through a swap of berths the calls overlap, and an index that tolerates overlaps is an interval
tree. With the edit laid *over* the plan, the indexes only ever hold lawful states, in which sorting
by start also sorts by end, and one binary search finds a collision. A rejection has nothing to
undo. A hold for a multi-board edit needs the same thing: to check a part, and learn which calls,
equipment and windows it touches, without applying it.

**Memory.** Counting object headers on paper, strings with a hash map and three tree-map entries
come to about 340 bytes a call, or 650 MiB; we did not build that. In this version a call was instead one object,
one array of text, and one array that pointed to its berth and cranes, and the indexes were two-level
B-trees of plain references. Measured with 10 berths, 20 cranes and two cranes a call: **342 MiB**
for 10,000 plans of 200 calls, or 180 bytes a call.

**Cost**, for an amendment of a call's window, parsing and hash included (best of five rounds of
200,000, JDK 17, a shared machine):

| Plans | Calls each | Per edit |
| --- | --- | --- |
| 1 | 100 | 3.7 µs |
| 1 | 10,000 | 5.8 µs |
| 10,000, at random | 200 | 7.2 µs |

Writing a plan of 200 calls (30 kB) takes 110 µs. Building one from JSON takes 0.7 ms, so 7 s for
10,000, which a restart pays. None of this is tuned. The test of growth counts bookings looked at,
not time.

**The hash** is a sum over parts, defined in `PartHash`. Hashing a berth with its index would make
a removal rehash all that follow; hashing it with its predecessor's name fixes the order just as
well, and a removal touches two parts. The value in the test was computed from the description
alone, in Python with the reference xxHash.

**Where the contract leaves room**, we chose:

- `exists`, `missing`, `changed` and `full` are judged operation by operation; then the result, for
  `bad_window`, `unequipped` and `overlap` in that order. The 16 MiB are of the state's JSON.
- `equip` adds before it removes. A berth removed and added again moves last and keeps its calls.
- `ifVersion` on a call that the same edit first booked is `changed`.
- `book` ignores a `version`, so that a call read from one board can be booked on another.
- Unknown fields, nulls, an empty list of operations, a crane named twice in a call, half a surrogate
  pair, and integers beyond 2^53 − 1 are malformed.

**The property test** first began from an empty plan, and only 56 of its 3,369 edits ended in
`overlap`. Beginning with three calls and running longer gave 992 of 18,748. It now fails if any
outcome is reached fewer than 20 times.
