# The JSON application: an incremental hash, and locks on paths

**Decision:** A JSON document has a Merkle hash that an edit updates incrementally and that a browser can recompute. A
pending multi-board edit locks only the paths that its patch reads and writes. **Commit:** `e9d8d30`. **Status:** still
holds.

## A hash that an edit can afford and a browser can repeat

**The problem.** The state hash is needed after every edit, so it must be cheap to update. A browser must compute the
same hash from what `JSON.parse` gave it, in which members have no reliable order and numbers are doubles. So the server
also treats numbers as doubles, and sorts members. The text of a number comes from Jackson's writer and not from
`Double.toString`, whose digits changed in Java 19. A document's size decides whether an edit is rejected as `full`, so
different digits would have let two servers disagree.

| option | why not |
| --- | --- |
| Hash the canonical text | Writing it alone takes 1.5 ms for 10,000 members, and 38 ms for 200,000. |
| Sum of (path, scalar) | Inserting into an array changes every later path, and `move` every path inside. |
| Sum of (previous, element), as for berths | Berths are distinct. `[a,b,a,c,a]` and `[a,c,a,b,a]` have the same pairs. |
| A polynomial modulo 2^64 | Thue–Morse sequences collide for every base. |

Only the first was measured. We chose a Merkle hash whose objects sum their members, and whose arrays
are polynomials modulo 2^61 − 1. Both can be joined from halves, so one immutable balanced tree (`EntryTree`)
keeps either, whatever its shape. A library's patch would have given neither sums, sizes nor locks.

CPU time of an edit, parsing included, in two runs on a busy shared machine (Java 17):

| entries | `replace` a member | `move` an element |
| --- | --- | --- |
| 100 | 1.6, 2.4 µs | 2.5, 2.9 µs |
| 10,000 | 2.9, 3.3 µs | 4.4, 4.6 µs |
| 200,000 | 5.2, 8.5 µs | 9.7, 12.8 µs |

The price is memory: about 60 MB for those 200,000 members, whose text is 3 MB. That is why each value
counts 64 bytes towards the limit. Sharing also makes `copy` free, so a few dozen copies of a document into
itself could describe exabytes; the limit is checked after each operation, not after the last.

## Holds are locks on paths

Locking the whole document is sound, but then every move stops every editor. Trying each edit against
every order of the holds is exact, but exponential. We lock what a patch reads and writes, with all that
is inside. Adding or removing an element locks its whole array, as it renumbers the others. Appends could
share a lock, but a patch may go on to name the index that it expects its element to get; we left that.

Size is the one thing that patches on different paths share. A hold reserves its *peak* growth, since
the limit holds after each operation. Counting commas as part of a fixed overhead makes growth the same
whatever the neighbours do.

The app kit checks this on 400 random histories. The golden vectors in `docs/hashes.md` come from a
separate script, on the reference XXH3.
