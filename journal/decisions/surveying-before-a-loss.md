# Surveying every replica before a loss is accepted

**Decision:** `status`, `vouch` and `accept-loss` treat a board as stalled only after a second survey, in which every server reports on that board, finds no working replica. **Commit:** fleet: survey every replica before a loss is accepted or a board is called stalled. **Status:** still holds.

## The problem

The one survey listed only troubled replicas, and the code took "not reported" for "no copy". Asked through a server that
was cut off from two of a working board's three servers, `accept-loss` said that no copy was left, and erased the board when
all three were named. In seed 80823 the directory had moved from A, B, C to B, C, D while A was down. B and C lost their disks.
D had not yet noticed and so reported nothing, and the directory went on from A's stale copy.

Five of the six scenarios in `QuorumLossSurveyTest` failed before the change. Seed 80823 failed at `6a7a74d`, and passed with this change alone, before the random runs were given new faults.

## Options

- **Report every replica in the one survey.** That is three reports for each board of the fleet on every `status`, and the answer is cut
  off at 50,000. A report that is cut off is again mistaken for no copy. Not built.
- **Count a server that answers and reports nothing as working.** It may also have no replica at all, and it would not tell its roster. Not built.
- **A second survey, of the suspects only.** Chosen. A healthy fleet pays nothing. The first survey now gets half of the command's time instead of two thirds.

## The rules, and why

- One working replica is enough to refuse, because a replica works only with a majority behind it. Counting those that *answer* measured the asker's network.
- Up to three other servers survey the silent ones. Without them a server that reaches none of a board's servers, but does reach the directory, could still delete it.
- A silent server that was not named blocks the command if it may hold a copy. The survivors cannot know who that is, since the lost majority may
  have changed the roster without them. Only the directory can, so it is believed if one of its replicas works and the asker's mirror is level with it.
  Otherwise every server must answer or be named. Requiring that always was simpler, but a large fleet always has some server down.
- A named server that answers with an *intact* copy makes the command refuse. My first thought was to refuse for any copy. But a board can wait for
  nothing except servers with damaged or partial copies, and the operator would then have nobody to name. Those are kept among the survivors instead.

## What it cannot do

Servers that nobody on the asker's side reaches look dead. If the operator names them, the board goes on twice. When the partition heals, the named side [sets its copy aside](setting-aside.md).

## What a review found

A board whose servers are all cut off from the directory can still be deleted while it works. Letting its replicas undo the deletion was
rejected: the directory has told clients that the board is gone for good, and a disk that turns up months later could not be told from
a partition that heals. The command's warning, the guide to fleets and the list of what is known to be broken now say so.

## A deletion that waited for the partition to heal

Seed 2112858 at `cb4b262` found a hole. A member of the directory was cut off from every other server, found them all silent, and submitted the
deletion of a working board. The command ended as `unknown`, but the change stayed in that member's queue, and the directory applied it after the heal.
A board is now given up only if a majority of the directory's servers answered the survey, so the side that commits the deletion is the side that was asked.
A read barrier before the survey was the other option, but it leaves a window for a cut between the two.

## Relays that the wrong survey chose

In seed 2103282, at `cb4b262`, a working board was deleted. A partition had just healed, and the asker still suspected B and D during its first survey,
so it chose no relays. Both answered the second survey, so neither counted as silent, but nobody had asked them about the board's servers.

The relays now run after the second survey. That survey alone decides who relays and who is silent. This also covers a server that answers the
first survey and is cut off before the second, which was never tried through a relay. A relay that did not report back was taken for one that had found
nothing, and now makes `accept-loss` refuse. `QuorumLossSurveyTest` has a scenario for each of the three. The second survey gets half of the time that is
left instead of two thirds, and the relays get two thirds of the rest. Choosing the first servers to answer would have saved that step, but they are the
nearest ones, and the directory's servers are better relays because they carry out a deletion. A relay still does not try a server that it suspects itself.

A review found no fault in this rule, and the commit changed no existing test. The majority is that of the roster in the asker's mirror, so a server
whose mirror is old, and that is cut off together with a majority of that old roster, still passes the check.

An independent review found that `06f7591` only adds scenarios and changes no limit. Each one requires an explicit refusal with its reason, and then a confirmed edit on the board.


## A relay that the mirror did not list

In seed 4060209, at `d87a5d7`, a working board was forced onto one stale copy. A was cut off from B, C and D, and E registered after that.
E reached every server, and had a session with A because A is a seed. But A surveyed only the servers in its mirror, so it found no relay,
and took itself for the sole survivor. The first guess, a relay that suspects a server itself, was wrong: no relay was asked.

The second survey now also asks every server that has a session with the asker and is missing from its mirror. Such a server can report a copy
and can relay. It does not block the command by being silent, because a session outlives a server that died before it registered.

The other option was to require a majority of the directory for every loss, as for a deletion. It was not built, because `accept-loss` is documented
to need no directory, and `SetAsideTest` requires a sole survivor to accept one.

One case remains. If the new server has never contacted the asker, the asker sees exactly what a sole survivor sees, and accepts the loss.
The random fault `MistakenLoss` counts such a server as a relay, so it could still report that case.

A review added two scenarios, in which a server that cannot register is running or has died. Neither keeps a sole survivor from going on.
It noted that unlisted servers come last among the three relays, so one is not asked to relay if three listed servers have answered.
