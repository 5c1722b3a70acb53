# One function says who has a board's history, and a stand-in always copies

**Decision:** `Group.holdingOf` says *whole*, *lacking* or *unknown* for each member, and only *whole* counts as a copy. A stand-in copies the history in the background. This replaces a rule of [the first design of stand-ins](stand-ins.md).

## The problem

Independent tests of `8cc89249` found seven ways to lose a history or to call it lost. Six classes each worked out who had it. Some counted every member that had not reported a lack, and so counted one that was empty or silent. The random simulator had missed them all, because it excuses a board on which several copies were destroyed.

## The function

It lives in `Reconfiguration`, which has the members' last statuses, and needs no new message.

| answer | when |
| --- | --- |
| lacking | The member's last word was that it wants edits, or that its log is empty. |
| whole | It is in reach, works in a view, and wants none. |
| unknown | It has not been heard, is silent, or is behind. |

The change of rosters, the stand-in's plan, the report to the directory, the choice of donors and the answer about the retention call it. `ok-to-stop` and a former member are not in the group, so they turn the members' fresh answers into the same three values, and count them with the same method.

The copier's verdict is about single edits, so it cannot use a flag of the whole member. It now has one boolean for "somebody may have them", instead of counts of silent members and of those that have discarded edits.

## The stand-in's copy

The options were weighed by reasoning. Only the last was built.

| Option | Verdict |
| --- | --- |
| Copy nothing while a majority has it, and count better. | A stand-in that outlives both regulars still has no history, and an outage can last for days. |
| Copy like any new member. | It deletes the most code. But a lost zone adds half as much history again to the survivors. Disks that are two thirds full would fill, and boards would refuse edits because of a precaution. |
| **Copy in the background, into spare room.** | Chosen. A lane copies one such board at a time, only while it copies no other, and rests three times as long as each round took. It stops at 70% of the room. It becomes an ordinary copy once no majority is whole. |

We had hoped to delete the directory's note that a board needs its absentees. It stays, since all members can lose their files after the stand-in has copied.

## The check

`LastHistories` leaves the only copy with a stand-in, an absentee or the largest disk. It then crashes that server as it returns, drains, removes or resizes, and wipes a server as soon as that is allowed. Of 100 seeds, 98 failed on the code before this change.

That figure hid a blind spot. Most seeds failed at `ok-to-stop`, before any crash. With only the fix for the crashes taken out, none of 60 failed, because the members had fetched the whole history before the absentee rejoined. The check now narrows their links meanwhile. It then failed 15 of 40 seeds without that fix, and found [one more race](../bugs/a-replica-denies-an-edit-that-has-just-arrived.md) with it.

## Suspicions that were settled

| Suspicion | Outcome |
| --- | --- |
| One crash of a returning server makes the members log edits as lost for some seconds. | Real, and [fixed](../bugs/an-absentee-disowns-its-history.md). |
| `accept-loss` then passes that history to a kept copy without a state. | It had the same cause. No replica without a state does that now. |
| A wiped regular is ready between its group's and the directory's halves of a swap. | It now waits like an absentee. This was read, and not reproduced. |
| A stand-in does not notice a death while the directory has no majority. | It now asks its group, and copies in any case. |
| A leaver without memory or room takes along edits that the others have cut. | It parks them, and the newcomer still wants them. |
| A replica takes a snapshot, and all its donors are lost before it has copied the history. | No fix is possible, short of refusing to serve until the copy has ended: the edits were on no surviving disk. They are listed as lost. |
| A copy that takes pages from several donors misses a day's first base. | Not real. The first edit of a day is the same on all replicas, and each gives it a base unless it lacks the memory. |
| A kept copy never lends its last edit. | Nothing shows that this edit became safe, so the board may have another under its number. It stays readable in the copy. [Three attempts to mend that have failed](../bugs/a-kept-copy-withholds-its-last-edit.md). |
