# Checking real servers while rosters change

**Decision:** The `torture` tool records every roster whenever the cluster is at rest between faults. It judges
majorities against the rosters and views that were possible between two such moments. **Commit:** `33118fb`. **Status:**
partly superseded by [boards-made-again](boards-made-again.md): names of deleted boards are no longer reused, so the
parts about reuse are history.

**Problem.** The [promise checker](promise-checker.md) judged "a minority accepts nothing" and "a view holds a majority"
against one roster: every server that had ever held the board. Once drains have moved a board across all servers, that
rule can no longer catch anything. And no client sees the moment at which a roster changes: `/v1/placement` shows one
server's copy of the intended placement, which may be arbitrarily old.

**Moments of rest.** Between faults the run already waited for the cluster to be whole. Now it also waits
until no board moves and the replicas agree with the directory, and records each roster and view number.
Between two such moments the possible members are both rosters and everyone in the views numbered between,
and the size is the least that was ordered. For a board that stayed, that is as exact as before. Views are
placed by number and not by when they were seen, since a resumed watch shows old ones late.

**Keeping within the assumptions.** A wiped tombstone is a lost disk of a former roster, so after a swap
the run throws away the backups that may predate a roster's end.

**A name used twice** got a second record. The rules across boards know boards by name, so only the first
of a name took part in multi-board edits. That was a gap, until [names could no longer be reused](boards-made-again.md).

## What the runs found

At `a3a2fad`, on 32 cores shared with other work, at a load average of 60 to 100:

| run | confirmed | rosters that differed from one rest to the next | wrong answers |
| --- | --- | --- | --- |
| 6 servers, 644 s, 700 edits/s | 260,000 | 136 | none |
| 10 servers, rosters up to 9, 439 s, 250 edits/s | 73,000 | 102 | none |

Both missed times. 238 answers came late, each from a server started less than 27 s before; nearly all had
a `timeoutMs` under 1 s, and the slowest took 6.8 s. And for one second a server on a minority side said
`unknown` rather than `refused`, for boards whose replica on that side was just starting, and was heard and
lost twice.

Three alarms were the checker's own, and changed it:

- Boards pinned to a drained server moved again when its stand-in died. The pin holds the servers named.
- A board that reused a name called backdated edits `expired`. They were dated before it was made, and so
  looked like the former board's. The rule allowed those for a while. Once a board inherited marks instead of
  a floor for single-board edits, the rule was as strict as before.
- A vouch was turned down since the server did not answer. That was true: it had listened for 5 s before
  it finished starting. The run now waits for it.
