# A patch changed another element after the edit before it was rejected

## How it showed

It was found by reading. A user inserts into a list, and then removes an element by the index that she sees. If the insertion is rejected, the removal takes the neighbour.

An independent tester broke the first fix in Chromium: with a list that was moved, renamed or replaced meanwhile, with an undo that was hidden and then applied, and with a closed tab's edit that was adopted and sent first.

## Cause

Only versions made one edit depend on another, and a JSON patch has none. The first fix kept a table of the pending edits that shift each path. A path does not identify a list, and the table lacked every edit that was not made on that copy of the board.

## Fix

There is one rule (`premises.ts`): each earlier edit that decides which element has the index must end as the screen showed it. The client follows the chosen element back through the earlier edits' operations (`positions.ts`). One that was shown must be applied, and one that was not shown must not be. The places and a vector clock are stored with the edit, so the rule also holds when another client sends it, with the board closed.

| Other option | Why not |
| --- | --- |
| Add a `test` of the element to each patch | It changes the user's operations, confuses equal elements, and rejects an edit for any change inside its element. |
| Depend on every pending edit | One rejection would take all later edits, and typing would go one round trip at a time. |
| Take a lone `replace` for the same element | It was tried, and the random test deleted another card. |
| Let any patch of lone replacements pass a lone `replace` | A tester's text for a new element then overwrote the old element's. And a drag that replaced both coordinates of `[x, y]` fell 17 s behind in 3 s. Now a patch passes another only if both just replace, and it replaces every path that the other does. |

The same tester found that one `test` exempted two removals at its index. A `test` no longer counts once its own patch has shifted that element.

## Test

`indexes.test.ts`, with a random test, and `screen.test.ts`, which allows no needless rejection.

## Cost

A patch that rests on another goes a round trip after it. A `test` of something else no longer exempts it. A loop of 10,000 replacements froze Chromium for 4 to 7 s on a busy machine, against 0.3 s before the rule. Since the pending edits are looked up by path (`writers.ts`), it takes 1 to 3 s. A loop of insertions or removals by index is quadratic, as it was under the first fix, and slower: about 4,900 insertions in 12 s, against 8,400. The Java client shows no pending edits, and is unchanged.

## What is left

An edit that another client sends, even another tab of the same user, can still shift an index, as JSON Patch allows. Only a `test` guards against that.
