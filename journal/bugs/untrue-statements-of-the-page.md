# The page said things that were not true

Found by an independent test of the page as a new user, and by one of its fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| New board called its own board's name taken, if the first answer was lost. | It read `created: false` from a second attempt. | It looks the name up first. |
| A search for `imo:9321483`, or for "Aurora" beside a closed board's MSC Aurora, said "No call matches". | The open boards were not searched by field, and the servers match only the start of a name. | Fields are searched, and the message says how other boards match. |
| A copy's ships were listed like real ones. | The search did not read labels. | They are marked. |
| With an expired token, a preview blamed the servers or showed "Saving…" for 32 s. | The dialog covers the banner about the sign-in. | The dialog says so, and sends nothing. |
| Controls were grey without a reason. A copy left an empty board behind, and the undo of a move seemed possible without the right to its other board. | Only the open board's right was checked. | A preview checks every board that it writes, and a copy reads its name first. |
| "No server answers" stayed after two servers were back. | A board keeps the first reason for which it stalled. | The page says that only while it has no connection. |
| Fleet blamed an edit from minutes ago on a server that is slow now. | It did not look at the edit's time. | It blames only edits of the last 15 s. |

A ship that was found on a closed board could also stay out of sight, if its chart was drawn a frame after the board had been read. `catalog.spec.ts` showed that once on a loaded machine. The page now waits for the chart.

## Test

`true-statements.spec.ts` and `slow-edits.spec.ts`.
