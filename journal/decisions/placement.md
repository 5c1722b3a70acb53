# Placing boards in cells of up to 30 servers

**Decision:** Servers are divided into cells of up to 30, which split as the fleet grows, and all replicas of a board
lie in one cell. That bounds the number of peers of a server at any fleet size. **Commit:** `726f5ec`. **Status:** still
holds.

**The problem.** Two servers are *neighbours* if they hold replicas of the same board. A server must have at most 48
neighbours, since each one costs heartbeats, and work whenever it fails. That bound has to hold at any fleet size, and
also while the fleet grows, which is where the simple schemes fail.

The table shows the most neighbours of any server, with three zones and 25 boards a server, in the sizes of the
reference workload (Harborline). The first four
rows are throwaway models in Python, one run each; the last is the real code.

| servers | 9 | 50 | 200 | 800 | 3,200 |
| --- | --- | --- | --- | --- | --- |
| The least loaded anywhere, as before, on empty servers | 8 | 18 | 18 | 17 | 18 |
| The same, on servers that start with 0 to 39 replicas | 8 | 41 | 76 | 91 | 82 |
| A window of 21 on a ring | 8 | 40 | 40 | 40 | 40 |
| The ring, with a server put between each two and as many boards again | 13 | 42 | 48 | 50 | 51 |
| Cells of up to 30 | 8 | 25 | 29 | 29 | 29 |

The first row was a surprise. Ties are broken by name, so equal servers fall into step and keep choosing each
other. It is an accident, and no bound. A window pays for both its sides, and each newcomer stretches the
windows that it lands in. A cell of 30 offers more choice than a window of 21, for fewer neighbours, and leaves 19
for the directory's roster and for boards in transit.

**Cells split like a B-tree's nodes.** A server joins the cell with the fewest of its zone, and a cell of 31 is dealt
into two by zone. So every cell has every zone even if the zones join one after another. Cells that are filled in
turn would not, and the last would be too small to use. A split changes no board: those that straddle move later.
A placement looks at no more than nine cells. A join or a drain looks at all of them.

**Cells alone do not bound a fleet in motion**, so the directory also counts who shares a board with whom. New
boards and moves between cells stop at 40, and other moves at 48. In the tests of growth and of shrinking, 48 is
reached and never passed; at rest the most was 31.

**The price is copying.** Growing from 9 servers in one leap, with boards already there:

| to | replicas | copied | replicas a server, at the end |
| --- | --- | --- | --- |
| 50 | 4,397 | 3,729 | 78 to 96 |
| 200 | 8,829 | 16,563 | 40 to 50 |
| 800 | 13,113 | 30,506 | 15 to 20 |
| 3,200 | 13,229 | 29,119 | 3 to 7 |

The least possible is a little under one copy a replica. It seems that boards settle in a near cell first and move on
later, as the first nine servers have few neighbours to spare; that was not traced. Those runs took minutes, so the
tests keep smaller ones.

**Affinity** follows the latest board of that name. With 20,000 boards of 200 ports in random order on 800 servers,
184 ports lay in one cell and 16 in two, and servers held 90 to 131 replicas, against 109 to 111 without.
