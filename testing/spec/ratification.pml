/*
 * One move of two boards, whose voter is told of the commit while the ratification is under way,
 * and whose decider goes through an accepted loss.
 *
 * The decider's first era is one reliable process. Its survivor copies the state at any moment, and
 * may add entries that it has logged but that are not safe: a decision that the majority overrules,
 * or a ratification. The first era may work on. A message stays sent for ever.
 *
 * Each #ifdef switch is off by default, and breaks a rule to show that the search notices.
 * ratification.searches turns each on. See journal/experiments/cheaper-moves.md.
 */

#define NONE 0
#define DECIDED 1
#define APPLIED 2 /* on the decider, this is the ratification */
#define ENDED 3   /* aborted, dropped or released */
#define HELD 0

/* Two attempts share the vote, and may be decided at the timestamps 1 and 2. */
typedef Board {
  byte state;
  byte timestamp
}

Board first, survivor, voter;
bit isCopied, hasBegun, isLost;
bit hadDecision;       /* the survivor's log had one */
bit sentRelease, sentReceipt, voterHasForgotten;
bit saidReleased;      /* the voter's answers to the revocation */
byte saidTimestamp;

hidden byte noOnlyShare, oneTimestamp, knownDecisionIsWhole, holdsEnd, witnessed;

#define UPHELD_WITHOUT_ANY_RATIFICATION 1
#define REVOKED_BEFORE_THE_COMMIT 2
#ifndef WITNESS
#define WITNESS 0
#endif

/* The commit and the ratification are both sent once the decision is safe. */
#define isSafe (first.state == DECIDED || first.state == APPLIED)
#define isUnratified (hasBegun && survivor.state == DECIDED)

#ifdef ANY_TIMESTAMP_UPHOLDS
#define isUpheld (saidTimestamp != 0)
#else
#define isUpheld (saidTimestamp == survivor.timestamp)
#endif

inline decide(board) {
  board.state = DECIDED;
  if :: board.timestamp = 1 :: board.timestamp = 2 fi
}

active proctype FirstEra() provided (!isLost) {
  do
  :: isLost = 1
  :: atomic { first.state == NONE -> decide(first) }
  :: d_step { first.state == NONE -> first.state = ENDED; sentRelease = 1 }
  :: d_step { first.state == DECIDED -> first.state = APPLIED }
#ifdef RECEIPT_BEFORE_RATIFICATION
  :: d_step { voter.state == APPLIED && !sentReceipt -> sentReceipt = 1 }
#else
  :: d_step { first.state == APPLIED && voter.state == APPLIED && !sentReceipt -> sentReceipt = 1 }
#endif
  od
}

active proctype Voter() {
  do
  :: d_step { voter.state == HELD && isSafe -> voter.state = APPLIED; voter.timestamp = first.timestamp }
  :: d_step { voter.state == HELD && sentRelease -> voter.state = ENDED }
  :: d_step { sentReceipt && !voterHasForgotten -> voterHasForgotten = 1 }
  :: d_step { /* A revocation finds the commit. */
    hasBegun && hadDecision && voter.state == APPLIED && !voterHasForgotten && saidTimestamp == 0 ->
    saidTimestamp = voter.timestamp
  }
  :: d_step { /* It does not. */
    isUnratified && (voter.state != APPLIED || voterHasForgotten) && !saidReleased ->
#ifndef REVOCATION_ONLY_ASKS
    voter.state = (voter.state == HELD -> ENDED : voter.state);
#endif
    saidReleased = 1
  }
  od
}

active proctype Survivor() {
  do
  :: atomic {
    !isCopied ->
    isCopied = 1;
    survivor.state = first.state;
    survivor.timestamp = first.timestamp;
    if
    :: first.state == NONE -> decide(survivor)
    :: first.state == DECIDED -> survivor.state = APPLIED
    :: skip
    fi;
    hadDecision = (survivor.state == DECIDED)
  }
  :: d_step { isCopied && !hasBegun -> hasBegun = 1 }
#ifdef SURVIVOR_DROPS_UNASKED
  :: d_step { isUnratified -> survivor.state = ENDED }
#endif
#ifdef LATE_RATIFICATION_COUNTS
  :: d_step { isUnratified && isSafe && first.timestamp == survivor.timestamp -> survivor.state = APPLIED }
#endif
  :: d_step { isUnratified && isUpheld -> survivor.state = APPLIED }
  :: d_step { isUnratified && (saidReleased || saidTimestamp != 0 && !isUpheld) -> survivor.state = ENDED }
  :: d_step { /* The voter reminds it of a hold that no decision names. */
    hasBegun && (survivor.state == NONE || survivor.state == ENDED) && !sentRelease -> sentRelease = 1
  }
  od
}

active proctype Judge() {
  timeout -> d_step {
    noOnlyShare = (survivor.state != APPLIED || voter.state == APPLIED);
    assert(noOnlyShare);
    oneTimestamp = (survivor.state != APPLIED || survivor.timestamp == voter.timestamp);
    assert(oneTimestamp);
    /* Only the loss of a safe ratification may halve it, as it would if the voter were told later. */
    knownDecisionIsWhole = (!hadDecision || survivor.timestamp != voter.timestamp ||
      survivor.state == APPLIED || first.state == APPLIED && voterHasForgotten);
    assert(knownDecisionIsWhole);
    holdsEnd = (voter.state != HELD && survivor.state != DECIDED);
    assert(holdsEnd);
    witnessed = (first.state == DECIDED && hadDecision && survivor.timestamp == first.timestamp &&
      (WITNESS == UPHELD_WITHOUT_ANY_RATIFICATION && survivor.state == APPLIED ||
        WITNESS == REVOKED_BEFORE_THE_COMMIT && voter.state == ENDED));
    assert(!witnessed)
  }
}
