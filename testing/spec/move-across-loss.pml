/*
 * One move and its resends, while its decider, its voter or both go through an accepted loss.
 *
 * An era of a board is one reliable process. A survivor copies the first era's state at any moment,
 * and later begins the second era from that copy. The first era works on, as it does after a loss
 * that was accepted by mistake. A true loss is a run in which it takes no further step.
 *
 * As in multi-board.pml, a message stays in `sent` for ever. Any era may reach any other, as it can
 * through a stale route. README.md gives the bounds and the broken variants.
 *
 * Each #ifdef switch is off by default, and breaks a rule to show that the search notices.
 * move-across-loss.searches turns each on. See journal/decisions/moves-across-a-loss.md.
 */

#define HOLDS 3 /* times that one line of the voter's eras holds the part */

#define NONE 0
#define HELD 1
#define APPLIED 2
#define COMMITTED 1
#define ABORTED 2

/* A hold is named by the voter's era, the decider's era and the voter's clock. */
#define holdOf(voterEra, deciderEra, clock) (((clock) - 1) * 4 + (voterEra) * 2 + (deciderEra))
#define voterEraOf(hold) (((hold) / 2) % 2)
#define deciderEraOf(hold) ((hold) % 2)
#define clockOf(hold) ((hold) / 4 + 1)
#define NAMES (4 * HOLDS)

#ifdef STEPS_NAME_NO_VOTERS_ERA
#define matches(a, b) (clockOf(a) == clockOf(b) && deciderEraOf(a) == deciderEraOf(b))
#else
#define matches(a, b) ((a) == (b))
#endif

typedef Era {
  bit hasBegun;
  unsigned state : 2; /* the voter's part, or the decider's outcome */
  unsigned hold : 4;  /* the voter's latest hold, or the one that the decider has committed */
  unsigned clock : 2
}

Era decider[2], voter[2];
bit deciderHasLoss, voterHasLoss; /* chosen at the start; each is also the board's last era */
bit deciderIsCopied, voterIsCopied;
bit knowsOfVotersLoss[2];         /* by the decider's era */
short sentVotes, sentReleases;    /* a bit for each hold */

hidden byte onlyALossTakesAShare, lastErasAgree, holdsEnd, witnessed;

#define HALF_DESPITE_THE_CHECK 1
#define WHOLE_ACROSS_TWO_LOSSES 2
#ifndef WITNESS
#define WITNESS 0
#endif

#define lastDecider decider[deciderHasLoss]
#define lastVoter voter[voterHasLoss]
#define deciderHasIt (lastDecider.state == COMMITTED)
#define voterHasIt (lastVoter.state == APPLIED)
#define isOfLastEras(hold) (voterEraOf(hold) == voterHasLoss && deciderEraOf(hold) == deciderHasLoss)

inline checkAtRest() {
  onlyALossTakesAShare = (deciderHasIt == voterHasIt || (deciderHasIt -> voterHasLoss : deciderHasLoss));
  assert(onlyALossTakesAShare);
  /* No superseded era can halve, or give a second timestamp to, a move between the present ones. */
  lastErasAgree = (!(deciderHasIt && isOfLastEras(lastDecider.hold) || voterHasIt && isOfLastEras(lastVoter.hold)) ||
    (deciderHasIt && voterHasIt && lastDecider.hold == lastVoter.hold));
  assert(lastErasAgree);
  holdsEnd = (lastVoter.state != HELD);
  assert(holdsEnd);
  witnessed = (WITNESS == HALF_DESPITE_THE_CHECK && deciderHasIt && !voterHasIt ||
    WITNESS == WHOLE_ACROSS_TWO_LOSSES && deciderHasIt && voterHasIt && deciderHasLoss && voterHasLoss &&
      lastVoter.hold == holdOf(0, 0, 1));
  assert(!witnessed)
}

#ifdef EARLIER_ERA_ANSWERS
#define mayAnswer true
#else
#define mayAnswer (era >= deciderEraOf(hold))
#endif

/* All that can happen to one name of a hold, in one era of each board. */
proctype Hold(byte era, hold) {
  do
  :: d_step { /* The voter holds its part, and votes. */
    voter[era].hasBegun && voter[era].state == NONE && decider[deciderEraOf(hold)].hasBegun &&
      hold == holdOf(era, deciderEraOf(hold), voter[era].clock + 1) ->
    voter[era].state = HELD;
    voter[era].hold = hold;
    voter[era].clock++;
    sentVotes = sentVotes | 1 << hold
  }
  :: d_step { /* The decider commits, unless it knows that the vote's era is superseded. */
    decider[era].hasBegun && decider[era].state == NONE && sentVotes & 1 << hold &&
      deciderEraOf(hold) == era && voterEraOf(hold) >= knowsOfVotersLoss[era] ->
    decider[era].state = COMMITTED;
    decider[era].hold = hold
  }
  :: d_step { /* The decider is reminded of a hold that it has not committed, and aborts if it has no outcome. */
    decider[era].hasBegun && sentVotes & 1 << hold && mayAnswer &&
      !(decider[era].state == COMMITTED && matches(decider[era].hold, hold)) &&
      (decider[era].state == NONE || !(sentReleases & 1 << hold)) ->
    decider[era].state = (decider[era].state == NONE -> ABORTED : decider[era].state);
    sentReleases = sentReleases | 1 << hold
  }
#define hasCommitted(g) (decider[g].hasBegun && decider[g].state == COMMITTED && decider[g].hold == hold)
#define isHeldHere (voter[era].hasBegun && voter[era].state == HELD && matches(voter[era].hold, hold))
  :: d_step { isHeldHere && (hasCommitted(0) || hasCommitted(1)) -> voter[era].state = APPLIED }
  :: d_step { isHeldHere && sentReleases & 1 << hold -> voter[era].state = NONE }
  od
}

inline copy(survivor, first) {
  survivor.state = first.state;
  survivor.hold = first.hold;
  survivor.clock = first.clock
}

proctype Operator() {
  do
  :: d_step { deciderHasLoss && !deciderIsCopied -> deciderIsCopied = 1; copy(decider[1], decider[0]) }
  :: d_step { voterHasLoss && !voterIsCopied -> voterIsCopied = 1; copy(voter[1], voter[0]) }
  :: d_step { deciderIsCopied && !decider[1].hasBegun -> decider[1].hasBegun = 1 }
  :: d_step { voterIsCopied && !voter[1].hasBegun -> voter[1].hasBegun = 1 }
  :: d_step { voter[1].hasBegun && !knowsOfVotersLoss[0] -> knowsOfVotersLoss[0] = 1 }
  :: d_step { voter[1].hasBegun && !knowsOfVotersLoss[1] -> knowsOfVotersLoss[1] = 1 }
  od
}

init {
  byte hold;
  atomic {
    if :: deciderHasLoss = 1 :: skip fi;
    if :: voterHasLoss = 1 :: skip fi;
    decider[0].hasBegun = 1;
    voter[0].hasBegun = 1;
    run Operator();
    for (hold : 0 .. NAMES - 1) {
      run Hold(0, hold);
      run Hold(1, hold)
    }
  }
  timeout -> d_step { checkAtRest() }
}
