# Judging a roster that moves

**Problem.** "A minority accepts nothing" and "a view holds a majority" were judged against one roster:
everyone who had ever held the board. Once drains take a board over every server, that excuses everything.
And no client sees a roster change happen: `/v1/placement` is one server's copy of an intention, of any age.

**Moments of rest.** Between faults the run already waited for the cluster to be whole. Now it also waits
until no board moves and the replicas agree with the directory, and records each roster and view number.
Between two such moments the possible members are both rosters and everyone in the views numbered between,
and the size is the least that was ordered. For a board that stayed, that is as exact as before. Views are
placed by number and not by when they were seen, since a resumed watch shows old ones late.

**Keeping within the assumptions.** A wiped tombstone is a lost disk of a former roster, so after a swap
the run throws away the backups that may predate a roster's end.

**A name used twice** gets a second record. The rules across boards know boards by name, so only the first
of a name takes part in multi-board edits. That is a gap.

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
- A board that reuses a name called backdated edits `expired`. They were dated before it was made, and so
  looked like the former board's. The rule allowed those for a while. Since a board inherits marks instead of
  a floor for single-board edits, it is as strict as it was.
- A vouch was turned down since the server did not answer. That was true: it had listened for 5 s before
  it finished starting. The run now waits for it.
