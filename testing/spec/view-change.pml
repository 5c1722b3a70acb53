/*
 * One group of three members changing views, while members restart and a disk goes bad.
 *
 * Views and edits are entries in one log. Only one entry is ever made for a given position and
 * view, so a log is written here as the view number of each entry; where the number changes, the
 * entry is that view's record. View 0 is the founding view, whose record precedes the log.
 *
 * There are no channels. What a sequencer has sent stays in `view[n].log` for ever, and may be
 * logged at any later time or never. That covers loss, delay, duplication, reordering, pauses and
 * partitions. Each step is at most one synced write, and a crash may fall between any two.
 *
 * README.md gives the bounds, the abstractions and the broken variants.
 *
 * Each #ifdef switch is off by default. It either breaks a rule, to show that the search notices,
 * or adds behaviour at the price of more states. view-change.searches turns each on where it is
 * needed, and README.md has the figures that were measured. See journal/decisions/view-change-model.md.
 */

#ifndef VIEWS
#define VIEWS 3     /* view changes, up to 4 */
#endif
#ifndef EDITS
#define EDITS 1     /* edits multicast, over all views */
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 1 /* times that a disk goes bad, each after the last one was flushed */
#endif

#define N 3
#define MAJORITY 2
#define EVERYONE ((1 << N) - 1)
#define POSITIONS (VIEWS + EDITS)

typedef Log {
  byte length;
  byte viewAt[POSITIONS]
}

typedef Member {
  Log log;              /* on disk */
  unsigned promise : 3; /* on disk */
  bit intact = 1;       /* on disk */
  bit proven = 1;       /* in memory */
  bit bad               /* known to no member: its disk went bad and has not been flushed since */
}

typedef Report {
  bit counts;
  bit proven;
  bit intact;
  unsigned lastView : 3;
  unsigned length : 4
}

#define COLLECTING 0
#define FETCHING 1
#define OVER 2

/* The attempt to start the view of one number. */
typedef Change {
  Report from[N];
  unsigned phase : 2;
  unsigned coordinator : 2;
  unsigned cutView : 3;
  unsigned cutLength : 4
}

typedef View {
  Log log;              /* all that its sequencers have sent, after the history that it inherited */
  byte acked[N];        /* the furthest acknowledgement ever sent, by incarnations dead or alive */
  byte named            /* the members whose present incarnation it names, a bit each */
}

Member member[N];
Change change[VIEWS + 1];
View view[VIEWS + 1];
Log safe;               /* all that anyone may have delivered or confirmed */
byte edits, badDisks;

hidden byte i, j, common;

#define my member[me]
#define tally(is) (is(0) + is(1) + is(2))
#define lastViewOf(log) (log.length == 0 -> 0 : log.viewAt[log.length - 1])
#define endsWithViewRecord(log) (lastViewOf(log) != (log.length == 1 -> 0 : log.viewAt[log.length - 2]))
#define matchesAt(log, source, position) \
  (position == 0 || (log.length >= position && log.viewAt[position - 1] == source.viewAt[position - 1]))
#define hasAllOf(source) matchesAt(my.log, source, source.length)
#define isNamed(n) (view[n].named & (1 << me))

/* The three quorum rules, over any set of members. */
#define provenRule(isProven) (tally(isProven) >= MAJORITY)
#define intactRule(isIntact) (tally(isIntact) >= MAJORITY + 1)
#define wholeRosterRule(answers, isIntact) (tally(answers) == N && tally(isIntact) >= MAJORITY)
#define isQuorum(answers, isProven, isIntact) \
  (provenRule(isProven) || intactRule(isIntact) || wholeRosterRule(answers, isIntact))

/* ---- What is checked ------------------------------------------------------------------------- */

hidden byte oneOrder, confirmedIsKept, logsMatch, numberIsSpent, witnessed;

/* A broken variant must break a promise, not merely a lemma. */
#ifdef BROKEN
#define lemma(claim) skip
#else
#define lemma(claim) assert(claim)
#endif

/* With -DWITNESS=X, the search fails on reaching X, which shows that X can be reached. */
#define PROVEN_RULE 1
#define INTACT_RULE 2
#define WHOLE_ROSTER_RULE 3
#define HALF_INSTALLED_VIEW_ADOPTED 4
#define SUFFIX_DROPPED 5
#define CONFIRMED_AFTER_BAD_DISK 6
#define BAD_DISK_JOINS_UNHEARD 7
#ifndef WITNESS
#define WITNESS 0
#endif

inline witness(what, condition) {
  witnessed = (WITNESS == what && (condition));
  assert(!witnessed)
}

/* Promise 2. Any member may now deliver view n's log up to `upTo`. */
inline becomeSafe(n, upTo) {
  printf("position %d of view %d is safe\n", upTo, n);
  for (i : 0 .. upTo - 1) {
    oneOrder = (i >= safe.length || safe.viewAt[i] == view[n].log.viewAt[i]);
    assert(oneOrder);
    safe.viewAt[i] = view[n].log.viewAt[i]
  }
  safe.length = (upTo > safe.length -> upTo : safe.length)
}

/* Promise 1. Some disk has it; and a view that went on without it would break `oneOrder`. */
#define holdsSafe(m) matchesAt(member[m].log, safe, safe.length)
inline checkConfirmedIsKept() {
  confirmedIsKept = (tally(holdsSafe) > 0);
  assert(confirmedIsKept)
}

/* A coordinator whose disk went bad may propose a number again, but can't gather a quorum for it. */
#define mayPromise(m) (member[m].promise < i)
#define provenMayPromise(m) (mayPromise(m) && member[m].proven)
#define intactMayPromise(m) (mayPromise(m) && member[m].intact)
inline checkNumbersAreSpent() {
  for (i : 1 .. VIEWS) {
    numberIsSpent = (change[i].phase == COLLECTING || !isQuorum(mayPromise, provenMayPromise, intactMayPromise));
    lemma(numberIsSpent)
  }
}

/* ---- A member's log and promise -------------------------------------------------------------- */

inline discard(report) {
  report.counts = 0; report.proven = 0; report.intact = 0; report.lastView = 0; report.length = 0
}

inline finish(attempt) {
  attempt.phase = OVER; attempt.coordinator = 0; attempt.cutView = 0; attempt.cutLength = 0
}

/*
 * This member has restarted or promised more, so it gives up what it was coordinating, and its
 * reports will fail Recheck. A member that fails it once fails it for ever, and the round starts
 * after the last report. So all who pass would have passed at the instant that the round began,
 * and Recheck comes to this: the cut counts only the reports that are still good at one instant.
 */
inline leaveChanges() {
  for (i : 1 .. VIEWS) {
#ifdef HOST_IS_ASKED_ONCE
    if
    :: change[i].from[me].intact -> discard(change[i].from[me])
    :: else
    fi;
#elif !defined(NO_RECHECK)
    discard(change[i].from[me]);
#endif
    if
    :: change[i].phase == FETCHING && change[i].coordinator == me -> finish(change[i]); view[i].named = 0
    :: else
    fi
  }
}

inline raisePromise(number) {
  if
  :: number > my.promise -> my.promise = number; leaveChanges()
  :: else
  fi
}

inline truncate(target, newLength) {
  for (i : newLength .. POSITIONS - 1) { target.viewAt[i] = 0 }
  target.length = newLength
}

inline append(target, entry) {
  target.viewAt[target.length] = entry;
  target.length++
}

inline onViewRecord(number) {
  raisePromise(number);
  if
#ifdef PROVEN_BY_ANY_VIEW
  :: true ->
#else
  :: isNamed(number) ->
#endif
    my.proven = 1; my.intact = 1; my.bad = 0;
    checkNumbersAreSpent()
  :: else
  fi
}

/* One write towards `source`: drops a conflicting suffix, or else logs the next entry. */
inline fetchFrom(source) {
  common = (my.log.length < source.length -> my.log.length : source.length);
  do
  :: !matchesAt(my.log, source, common) -> common--
  :: else -> break
  od;
  for (i : 0 .. common - 1) {
    logsMatch = (my.log.viewAt[i] == source.viewAt[i]);
    lemma(logsMatch)
  }
  if
  :: common < my.log.length ->
    witness(SUFFIX_DROPPED, true);
    printf("member %d drops what follows position %d\n", me, common);
    truncate(my.log, common);
    checkConfirmedIsKept()
  :: else ->
    append(my.log, source.viewAt[common]);
    printf("member %d logs position %d of view %d\n", me, my.log.length, lastViewOf(my.log));
    if
    :: endsWithViewRecord(my.log) -> onViewRecord(source.viewAt[common])
    :: else
    fi
  fi
}

/* Clears what can make no further difference, so that states which differ only there are one. */
inline tidy() {
  for (i : 0 .. VIEWS) {
    for (j : 0 .. N - 1) {
      if
      :: matchesAt(safe, view[i].log, view[i].acked[j]) -> view[i].acked[j] = 0
      :: else
      fi
    }
#ifndef ACK_WHILE_WEDGED
    if
    :: i < my.promise && (my.proven || i <= lastViewOf(my.log)) -> view[i].named = view[i].named & ~(1 << me)
    :: else
    fi
#endif
  }
  skip
}

/* ---- Changing the view ----------------------------------------------------------------------- */

#define reported(m) change[n].from[m].counts
#define reportedIntact(m) change[n].from[m].intact
#if defined(TRUST_RESTARTED_DISK)
#define reportedProven(m) reportedIntact(m)
#elif defined(COUNT_EMPTY_DISK)
#define reportedProven(m) (change[n].from[m].proven || (reported(m) && !reportedIntact(m)))
#else
#define reportedProven(m) change[n].from[m].proven
#endif

#ifdef CUT_BY_POSITION
#define isFurther(report) (report.length > change[n].cutLength)
#else
#define isFurther(report) (report.lastView > change[n].cutView || \
  (report.lastView == change[n].cutView && report.length > change[n].cutLength))
#endif

inline wedge(n) {
  printf("member %d promises %d\n", me, n);
  raisePromise(n);
#ifdef LATE_JOINERS
  /* A proposal fixes the incarnations that it invites, and comes before every report that counts. */
  view[n].named = (tally(reported) == 0 -> EVERYONE : view[n].named);
#endif
  change[n].from[me].counts = 1;
  change[n].from[me].proven = my.proven;
  change[n].from[me].intact = my.intact;
  change[n].from[me].lastView = lastViewOf(my.log);
  change[n].from[me].length = my.log.length;
  view[n].named = view[n].named | (1 << me)
}

/* A report that is not intact helps no quorum, but what it holds is real, and may be the cut. */
inline cut(n) {
  witness(PROVEN_RULE, tally(reported) < N);
  witness(INTACT_RULE, intactRule(reportedIntact) && !provenRule(reportedProven));
  witness(WHOLE_ROSTER_RULE, !intactRule(reportedIntact) && !provenRule(reportedProven));
  for (i : 0 .. N - 1) {
    if
    :: reported(i) && isFurther(change[n].from[i]) ->
      change[n].cutView = change[n].from[i].lastView;
      change[n].cutLength = change[n].from[i].length
    :: else
    fi;
#ifndef LATE_JOINERS
    view[n].named = view[n].named & ~((!reported(i)) << i);
#endif
    discard(change[n].from[i])
  }
  printf("member %d cuts for view %d at position %d of view %d\n", me, n, change[n].cutLength, change[n].cutView);
  change[n].coordinator = me;
  change[n].phase = FETCHING
}

/* The record may be sent before it is synced, so the coordinator logs it as the others do. */
inline sendView(n) {
  witness(HALF_INSTALLED_VIEW_ADOPTED, change[n].cutView > lastViewOf(safe));
  for (i : 0 .. my.log.length - 1) { append(view[n].log, my.log.viewAt[i]) }
  append(view[n].log, n);
#ifdef NAME_UNINVITED
  view[n].named = EVERYONE;
#endif
  finish(change[n])
}

#define coordinates(n) (change[n].phase == FETCHING && change[n].coordinator == me)
#define cutLog view[change[n].cutView].log
#define hasReachedCut (lastViewOf(my.log) > change[n].cutView || \
  (lastViewOf(my.log) == change[n].cutView && my.log.length >= change[n].cutLength))

inline changeView(n) {
  if
  :: d_step { /* Propose and wedge. */
    change[n].phase == COLLECTING && n > my.promise -> wedge(n); tidy()
  }
  :: d_step { /* Recheck and cut. Any reporter may turn out to be the one whose number this is. */
    change[n].phase == COLLECTING && reported(me) && isNamed(n) && my.promise == n &&
    isQuorum(reported, reportedProven, reportedIntact) -> cut(n)
  }
  :: d_step { /* Fetch. The donor gives all that it has of the cut's view, which may be more by now. */
    coordinates(n) && lastViewOf(my.log) <= change[n].cutView && !hasAllOf(cutLog) ->
    fetchFrom(cutLog); tidy()
  }
  :: d_step { /* Start the view. */
    coordinates(n) && hasReachedCut -> sendView(n); tidy()
  }
#ifdef LATE_JOINERS
  :: d_step { /* Hear of a view that names this incarnation, although it never reported. */
    change[n].phase == OVER && isNamed(n) && n > my.promise ->
    witness(BAD_DISK_JOINS_UNHEARD, my.bad);
    printf("member %d joins %d without a report\n", me, n);
    raisePromise(n); tidy()
  }
#endif
  fi
}

/* ---- Working in a view ----------------------------------------------------------------------- */

#ifdef ACK_WHILE_WEDGED
#define follows(n) (change[n].phase == OVER && isNamed(n) && lastViewOf(my.log) <= n)
#else
#define follows(n) (change[n].phase == OVER && isNamed(n) && my.promise == n)
#endif

#define hasAcked(m) (view[n].acked[m] >= my.log.length)
inline acknowledge(n) {
  view[n].acked[me] = my.log.length;
  if
  :: tally(hasAcked) >= MAJORITY ->
    witness(CONFIRMED_AFTER_BAD_DISK, me == 0 && badDisks > 0 && !endsWithViewRecord(my.log));
    becomeSafe(n, my.log.length);
    checkConfirmedIsKept()
  :: else
  fi
}

/* Flush and ordinary multicast are the same step: log what comes next in the view's order. */
inline work(n) {
  d_step {
    follows(n) && (!hasAllOf(view[n].log) || edits < EDITS) ->
    if
    :: hasAllOf(view[n].log) -> edits++; append(view[n].log, n)
    :: else
    fi;
    fetchFrom(view[n].log);
    if
    :: lastViewOf(my.log) == n && my.log.length > 0 -> acknowledge(n)
    :: else
    fi;
    tidy()
  }
}

/* ---- Faults ---------------------------------------------------------------------------------- */

inline restart() {
  printf("member %d restarts\n", me);
  my.proven = 0;
  leaveChanges();
  for (i : 0 .. VIEWS) { view[i].named = view[i].named & ~(1 << me) }
  skip
}

/* Members are alike, so the first disk to go bad may as well be member 0's. */
#define isBad(m) member[m].bad
#ifdef TWO_BAD_DISKS_AT_ONCE
#define diskMayGoBad (badDisks < 2 && me <= badDisks)
#else
#define diskMayGoBad (badDisks < BAD_DISKS && me <= badDisks && tally(isBad) == 0)
#endif

inline restartWithHistory(n, upTo) {
  restart();
  printf("  with a bad disk: %d entries, intact %d\n", upTo, looksIntact);
  truncate(my.log, 0);
  for (i : 0 .. upTo - 1) { append(my.log, view[n].log.viewAt[i]) }
  my.promise = n;
  my.intact = looksIntact;
  my.bad = 1;
  badDisks++;
  checkConfirmedIsKept();
  checkNumbersAreSpent();
  skip
}

/*
 * A bad disk holds any history that there has ever been, and the least promise that fits it. An old
 * one looks intact. A damaged one does not, and a wiped one is damaged with the empty history.
 */
inline restartWithBadDisk() {
  atomic {
    diskMayGoBad ->
    select (looksIntact : 0 .. 1);
    select (oldView : 0 .. VIEWS);
    do
    :: oldLength < view[oldView].log.length -> oldLength++
    :: break
    od;
    d_step {
      if
      :: oldView == (oldLength == 0 -> 0 : view[oldView].log.viewAt[oldLength - 1]) ->
        restartWithHistory(oldView, oldLength)
      :: else
      fi;
      looksIntact = 0; oldView = 0; oldLength = 0
    }
  }
}

/* ---- The members ----------------------------------------------------------------------------- */

#ifdef SILENT_IS_MISSING
#define mayBeMissing true
#else
#define mayBeMissing (!my.intact && my.log.length == 0)
#endif

/* The host says that it lacks this member's lane. Nothing is promised, and no view names it. */
inline hostAnswers(n) {
  d_step { change[n].phase == COLLECTING -> change[n].from[me].counts = 1 }
}

proctype Server(byte me) {
  byte looksIntact, oldView, oldLength;
  do
  :: work(0)
  :: changeView(1)
  :: work(1)
#if VIEWS >= 2
  :: changeView(2)
  :: work(2)
#endif
#if VIEWS >= 3
  :: changeView(3)
  :: work(3)
#endif
#if VIEWS >= 4
  :: changeView(4)
  :: work(4)
#endif
  :: d_step { !hasAllOf(safe) -> fetchFrom(safe); tidy() } /* Learn in the background. */
  :: d_step { restart() }
  :: restartWithBadDisk()
#ifdef MISSING_LANES
  :: d_step { mayBeMissing -> restart() };
    do
    :: hostAnswers(1)
    :: hostAnswers(2)
    :: hostAnswers(VIEWS)
    :: break
    od;
    skip;
    d_step { restart() }
#endif
  od
}

init {
  atomic {
    change[0].phase = OVER;
    view[0].named = EVERYONE;
    run Server(0); run Server(1); run Server(2)
  }
}
