# Optimistic edits in the browser client

**Decision:** The TypeScript client keeps a confirmed copy that takes only the edits that the servers have ordered, and
whose hash it checks. What the user sees is a fork of that copy with the pending edits on top, computed only when it is
read. **Commit:** `bbc273a`. **Status:** still holds.

**The problem.** When a user drags a ship, the change must show at once. Meanwhile up to 2,000 edits a second from other
users are ordered before it, on a board of 2,000 calls (visits of ships). The browser must also be able to verify that
its copy is identical to the servers'.

## Rebase when somebody looks

The agreed copy takes only ordered edits, in place and unchecked, and updates its hash by the parts that
changed. What is shown is a fork of it with the pending edits on top, made when it is asked for. The other
usual design keeps one copy, and rolls the pending edits back and forth around each event. We did not build
it: it needs an exact inverse of everything, and a slip there would corrupt the copy that is hashed.

`npm run bench -w client` gives the CPU for a snapshot and one second of such a board, under 5 pending
edits, parsing and hashing included. Means, in Node 20 on a 32-core machine under a load of about 30; runs
differed by up to twice.

| rebased | berth plan | the same as JSON |
| --- | --- | --- |
| never | 28 ms | 53 ms |
| once a frame | 44 ms | 162 ms |
| at every event | 692 ms | 5,066 ms |

A look costs shallow copies, since what was handed out must not change. That was cheap enough that we tried
no persistent map.

**A wrong guess.** We took a shallow copy of a JSON object to be as cheap as a `Map`'s. Once a frame first cost
779 ms: `check`, `inverse` and `apply` each copied the 2,000 members for each pending edit. Copying into an
object without a prototype gave 531 ms; applying what the check had already built, and computing an inverse
only when it is used, gave the rest.

`fast-json-patch` was meant to apply the patches. But the running hash has to walk each path anyway, and the
library refuses a member named `__proto__`, which the server takes. It is now the oracle in a property test.

## Three traps

- **The second drag.** It must be guarded by the version that the first wrote, which is not known yet.
  Dropping the guard would overwrite a colleague. So a pending edit writes a provisional version, which is
  replaced in later edits when its `seq` is known, in the store too, in the write that removes it.
- **Shown twice, or not at all.** The answer and the event come by different roads. An edit stays on top until
  the copy has reached its `seq`. A snapshot does not say which edits it holds, so an edit in doubt is hidden
  after one, unless its model says that applying it twice does no harm.
- **Two tabs.** If both took an unsent edit from IndexedDB, each would name it and it would apply twice. Web
  Locks would settle that, but a page served over plain HTTP has none. Each client moves its tab's edits to a
  shelf of its own, and a write fails if its edit has been moved away.

## How it is tested

`faults.test.ts` runs the real core in simulated time against a model cluster that refuses, holds, loses,
doubles and delays edits, with reloads and snapshots at random. It passed 2,000 stories; a build runs 150.
Bugs planted by hand, once each:

| bug | stories until caught | by a named scenario |
| --- | --- | --- |
| edits of one board sent together | 1 | yes |
| an edit dropped from the view at its answer | 2 | yes |
| a new name after `unknown` | 3 | yes |
| sent before its name is stored | 4 | no |
| a restored edit named afresh | 6 | yes |
| laid over a snapshot that may hold it | 12 | no |
| `settled` too high | not in 150 | yes |
| a refusal ends the doubt | not in 150 | yes |

The model judges edits with the client's own models, so those are held against real servers instead: 400
random edits of each app must get the same verdict, words and hash.
