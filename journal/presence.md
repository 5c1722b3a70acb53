# Presence: relayed, and kept by nobody

**The problem.** Cursors must reach a board's watchers on any of 800 servers, without costing edits anything.
These options were weighed by reasoning, not measured.

- **As a message in the board's group.** Each twitch of a mouse would be ordered and synced to disk.
- **Along the watches' feeds.** Those must never drop anything, and lead to whichever member a server happens to
  watch, so members would have to pass presence among themselves as well.
- **One hub for each board.** Servers that disagreed on who is alive would meet at different hubs, and hear nothing.
- **Listen at every member, speak through one.** Chosen. Nobody has to agree, a word takes at most two hops, and the
  price is one small note to each member every 2 s from each server with a seat.

Servers keep no one's last word. That saves expiry, and a transfer when a relay changes. A client repeats itself
every 2 s, and at once when it hears a newcomer; one that only listens waits up to 2 s to see who is there.

A sender is named by its subject and `client`, not by its connection, so a failover leaves no ghost.

Everyone hears everyone: 100 planners at 20 words a second would be 198,000 copies a second. So copies are what is
limited, by board and by server, and a crowded board gets jerkier cursors. The limits are guesses, and presence
has not been run beside the peak load.
