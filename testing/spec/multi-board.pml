/*
 * Edits on several boards: Skeen's timestamps order them, and votes make them all or none.
 *
 * A board is one reliable process here, because every step below is a message in that board's own
 * order, which view-change.pml shows to survive its members' failures.
 *
 * There are no channels. A message, once sent, stays in `sent` for ever, and may be received at any
 * later time, any number of times, or never. The client's request and the decider's asks are there
 * from the start, which covers every resend and every late duplicate.
 *
 * README.md gives the bounds, the abstractions and the broken variants.
 *
 * Each #ifdef switch is off by default. It either breaks a rule, to show that the search notices,
 * or adds behaviour at the price of more states. multi-board.searches turns each on where it is
 * needed, and README.md has the figures that were measured. See journal/decisions/multi-board-model.md.
 */

#define BOARDS 3

#define RING 1   /* three moves round three boards, each with a decider of its own */
#define SHARED 2 /* the same moves, two of them with one decider */
#define WIDE 3   /* an edit on all three boards, and a move that shares two of them */
#ifndef SHAPE
#define SHAPE RING
#endif
#ifndef LATE_HOLDS
#define LATE_HOLDS 1 /* times that a duplicate ask makes a board hold an edit again */
#endif
#ifndef JUMPS
#define JUMPS 1      /* times that edits outside the model move some board's clock on */
#endif
#define JUMP 3
#if 6 + LATE_HOLDS + JUMPS * JUMP > 14
#error "timestamps would not fit"
#endif

#if SHAPE == WIDE
#define EDITS 2
#define touches(e, b) (e == 0 || b != 0)
#define deciderOf(e) (e)
#else
#define EDITS 3
#define touches(e, b) (b == e || b == (e + 1) % BOARDS)
#define deciderOf(e) (SHAPE == SHARED && e == 2 -> 0 : e)
#endif
#define isAsked(e, b) (touches(e, b) && b != deciderOf(e))

/* A board's part of an edit. */
#define NONE 0
#define HELD 1
#define COMMITTED 2
#define APPLIED 3   /* and the board is still telling the decider so */

/* The decider's outcome: NONE, COMMITTED or this. */
#define ABORTED 1

typedef Part {
  unsigned state : 2;
  unsigned timestamp : 4; /* its vote while held, and then the commit's */
  bit everApplied         /* known only to the checks */
}

typedef Decision {
  unsigned outcome : 2;
  bit belowFloor;         /* the decider has raised its floor on `at` past this edit */
  unsigned heardFrom : 3  /* the boards whose `seq` it has, a bit each */
}

typedef Messages {
  short votes[BOARDS];    /* the timestamps that each board has voted, a bit each */
  byte namedVote[BOARDS]; /* the commit: the votes that it counted... */
  byte commitAt;          /* ...and its timestamp, or 0 if there is no commit */
  bit abort;
  bit rejection           /* to the client */
}

typedef Edit {
  Part on[BOARDS];
  Decision decision;
  Messages sent;
  byte after              /* known only to the checks: the edits that some board applied before it */
}

Edit edit[EDITS];
byte clock[BOARDS];
byte lateHolds, jumps;

hidden byte i, j, highest;

#define part edit[e].on[me]
#define forEachBoard(holds) (holds(0) && holds(1) && holds(2))
#if EDITS == 2
#define editsWhere(holds) (holds(0) | holds(1) << 1)
#else
#define editsWhere(holds) (holds(0) | holds(1) << 1 | holds(2) << 2)
#endif
#define isPending(f, b) (edit[f].on[b].state == HELD || edit[f].on[b].state == COMMITTED)
#define appliedAnywhere(f) (edit[f].on[0].everApplied || edit[f].on[1].everApplied || edit[f].on[2].everApplied)
#define appliedHere(f) edit[f].on[me].everApplied

/* ---- What is checked ------------------------------------------------------------------------- */

hidden byte atMostOnce, noCycle, rejectedIsNotApplied, allOrNone, tablesDrain, readIsWhole, witnessed;

/* With -DWITNESS=X, the search fails on reaching X, which shows that X can be reached. */
#define ALL_APPLIED 1
#define LATE_HOLD_RELEASED 2
#define COMMIT_WAITS 3
#define ABORT_AFTER_FORGOTTEN_COMMIT 4
#define READ_WAITS 5
#ifndef WITNESS
#define WITNESS 0
#endif

inline witness(what, condition) {
  witnessed = (WITNESS == what && (condition));
  assert(!witnessed)
}

inline checkApplying(e) {
  atMostOnce = !part.everApplied;
  assert(atMostOnce);
  rejectedIsNotApplied = !edit[e].sent.rejection;
  assert(rejectedIsNotApplied);
  edit[e].after = edit[e].after | editsWhere(appliedHere);
  for (j : 0 .. EDITS - 1) { /* Warshall's transitive closure. */
    for (i : 0 .. EDITS - 1) {
      edit[i].after = edit[i].after | (edit[i].after & (1 << j) -> edit[j].after : 0)
    }
  }
  noCycle = !(edit[e].after & (1 << e));
  assert(noCycle);
  part.everApplied = 1
}

/* When nothing more can happen. Every run can get here, so this also shows that none deadlocks. */
inline checkAtRest() {
  for (i : 0 .. EDITS - 1) {
    for (j : 0 .. BOARDS - 1) {
      allOrNone = (!touches(i, j) || edit[i].on[j].everApplied == appliedAnywhere(i));
      assert(allOrNone)
    }
  }
  for (i : 0 .. EDITS - 1) {
    for (j : 0 .. BOARDS - 1) {
      tablesDrain = (edit[i].on[j].state == NONE && edit[i].decision.outcome == NONE);
      assert(tablesDrain)
    }
  }
  witness(ALL_APPLIED, editsWhere(appliedAnywhere) == (1 << EDITS) - 1)
}

/* ---- A default read -------------------------------------------------------------------------- */

typedef Read {
  byte board;
  byte mustShow; /* the edits that an earlier read of any board could have shown */
  byte waitsFor  /* the edits that were pending here when it arrived, and still are */
}

Read reading;

#define missingHere(f) (touches(f, me) && appliedAnywhere(f) && !appliedHere(f))
#define pendingHere(f) isPending(f, me)

/* Only a read that arrives between the halves of an edit can go wrong, so no other is tried. */
inline serveRead() {
  if
  :: d_step {
    reading.mustShow == 0 && editsWhere(missingHere) != 0 ->
    reading.board = me;
    reading.mustShow = editsWhere(missingHere);
#ifdef READ_WAITS_ONLY_FOR_COMMITTED
#define committedHere(f) (edit[f].on[me].state == COMMITTED)
    reading.waitsFor = editsWhere(committedHere)
#else
    reading.waitsFor = editsWhere(pendingHere)
#endif
  }
  :: d_step {
    reading.mustShow != 0 && reading.board == me && reading.waitsFor == 0 ->
    readIsWhole = ((reading.mustShow & ~editsWhere(appliedHere)) == 0);
    assert(readIsWhole);
    witness(READ_WAITS, true);
    reading.board = 0;
    reading.mustShow = 0
  }
  fi
}

/* ---- Every board of an edit ------------------------------------------------------------------ */

inline settle(e, newState) {
  part.state = newState;
  part.timestamp = 0;
  reading.waitsFor = (reading.board == me -> reading.waitsFor & ~(1 << e) : reading.waitsFor)
}

inline learnCommit(e) {
  part.state = COMMITTED;
  part.timestamp = edit[e].sent.commitAt;
#ifndef CLOCK_IGNORES_COMMIT
  clock[me] = (part.timestamp > clock[me] -> part.timestamp : clock[me])
#endif
}

/* An undecided edit will commit at its vote or later, so its vote says whether it could be first. */
#ifdef APPLY_WITHOUT_WAITING
#define contends(f) (edit[f].on[me].state == COMMITTED)
#else
#define contends(f) isPending(f, me)
#endif
#define mayPrecede(f) (contends(f) && (edit[f].on[me].timestamp < part.timestamp || \
  (edit[f].on[me].timestamp == part.timestamp && f < e)))

inline apply(e) {
  d_step {
    part.state == COMMITTED && editsWhere(mayPrecede) == 0 ->
    checkApplying(e);
    settle(e, (me == deciderOf(e) -> NONE : APPLIED))
  }
}

/* ---- A board that is asked ------------------------------------------------------------------- */

#ifdef COMMIT_NAMES_NO_VOTES
#define commitNamesThisHold true
#else
#define commitNamesThisHold (edit[e].sent.namedVote[me] == part.timestamp)
#endif
#ifdef PARTICIPANT_ABORTS_ALONE
#define mayAbort true
#else
#define mayAbort edit[e].sent.abort
#endif

inline participate(e) {
  if
  :: d_step { /* Hold, and vote yes. A no leaves nothing behind, and does what silence does. */
    part.state == NONE && (edit[e].sent.votes[me] == 0 || lateHolds < LATE_HOLDS) ->
    lateHolds = lateHolds + (edit[e].sent.votes[me] != 0);
    clock[me]++;
    part.state = HELD;
    part.timestamp = clock[me];
    edit[e].sent.votes[me] = edit[e].sent.votes[me] | (1 << clock[me])
  }
  :: d_step { /* Hear a commit. */
    part.state == HELD && edit[e].sent.commitAt != 0 ->
    if
    :: commitNamesThisHold -> learnCommit(e); witness(COMMIT_WAITS, editsWhere(mayPrecede) != 0)
    :: else -> settle(e, NONE); witness(LATE_HOLD_RELEASED, true)
    fi
  }
  :: d_step { /* Hear an abort. */
    part.state == HELD && mayAbort -> settle(e, NONE)
  }
  :: d_step { /* Its `seq` reaches the decider, whose answer lets it forget the edit. */
    part.state == APPLIED ->
    part.state = NONE;
    edit[e].decision.heardFrom = edit[e].decision.heardFrom | (1 << me)
  }
  :: apply(e)
  fi
}

/* ---- The decider ----------------------------------------------------------------------------- */

#define hasVoted(b) (!isAsked(e, b) || edit[e].sent.votes[b] != 0)
#define hasOutcome(b) (!isAsked(e, b) || edit[e].decision.heardFrom & (1 << b))
#define isOpen (edit[e].decision.outcome == NONE)

#ifdef FORGET_BEFORE_ALL_HAVE_IT
#define allHaveIt true
#else
#define allHaveIt (edit[e].decision.outcome == ABORTED || (part.state == NONE && forEachBoard(hasOutcome)))
#endif
#ifdef FORGET_WHILE_CLIENT_MAY_RESEND
#define noResend true
#else
#define noResend edit[e].decision.belowFloor
#endif

/* A board holds until it hears an outcome, so before one it has voted only once. */
inline commit(e) {
  highest = clock[me] + 1;
  for (i : 0 .. BOARDS - 1) {
    j = 0;
    do
    :: edit[e].sent.votes[i] >> (j + 1) -> j++
    :: else -> break
    od;
    edit[e].sent.namedVote[i] = j;
#ifndef COMMIT_IGNORES_VOTES
    highest = (j > highest -> j : highest)
#endif
  }
  edit[e].sent.commitAt = highest;
  edit[e].decision.outcome = COMMITTED;
  learnCommit(e)
}

inline decide(e) {
  if
  :: d_step { /* Every vote is yes, and so is its own. */
    isOpen && !edit[e].decision.belowFloor && forEachBoard(hasVoted) -> commit(e)
  }
  :: d_step { /* A no, silence, or a vote for an edit that it knows nothing of, or has forgotten. */
    isOpen && !edit[e].sent.abort ->
    witness(ABORT_AFTER_FORGOTTEN_COMMIT, appliedAnywhere(e));
    edit[e].decision.outcome = ABORTED;
    edit[e].sent.abort = 1;
    /* Below the floor this may follow a forgotten commit, so a resend must be told `expired`. */
#ifdef ANSWER_BELOW_FLOOR
    edit[e].sent.rejection = 1;
#else
    edit[e].sent.rejection = !edit[e].decision.belowFloor;
#endif
    rejectedIsNotApplied = !(edit[e].sent.rejection && appliedAnywhere(e));
    assert(rejectedIsNotApplied)
  }
  :: d_step { /* Raise the floor. Clocks may be wrong, so it can happen at any moment. */
    !edit[e].decision.belowFloor -> edit[e].decision.belowFloor = 1
  }
  :: d_step { /* Forget. A forgotten abort is made again for any board that still votes. */
    !isOpen && allHaveIt && noResend -> edit[e].decision.outcome = NONE; edit[e].decision.heardFrom = 0
  }
  :: apply(e)
  fi
}

proctype Decider(byte e, me) {
  do
  :: decide(e)
  od
}

proctype Participant(byte e, me) {
  do
  :: participate(e)
  od
}

proctype Board(byte me) {
  do
  :: serveRead()
  :: d_step { jumps < JUMPS -> jumps++; clock[me] = clock[me] + JUMP }
  od
}

init {
  byte e, b;
  atomic {
    for (b : 0 .. BOARDS - 1) {
      run Board(b);
      for (e : 0 .. EDITS - 1) {
        if
        :: b == deciderOf(e) -> run Decider(e, b)
        :: isAsked(e, b) -> run Participant(e, b)
        :: else
        fi
      }
    }
  }
  timeout -> d_step { checkAtRest() }
}
