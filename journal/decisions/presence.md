# Presence: relaying cursors without ordering or storing them

**Decision:** Cursor positions are relayed through a board's servers, and are never ordered, logged or stored. A server
subscribes at every member of the board and publishes through any one of them. **Commit:** `4661e2d`. **Status:** still
holds.

**The problem.** Users' cursor positions must reach a board's watchers on any of 800 servers, without slowing edits
down. We weighed these options by reasoning, and did not measure them.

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
