/*
 * One group adding, removing and swapping servers, one at a time, while disks go bad.
 *
 * This leans on view-change.pml, which shows that Recheck makes reports simultaneous. Here a whole
 * change of view, from the proposal to the cut, is one step, and that makes room for more servers.
 *
 * Views are numbered in the order of their cuts. Each adds at most two entries, its record and one
 * edit, and each entry has a bit of its own. So a log is a set of bits: a prefix is a subset, and
 * the further of two logs is the greater number. A set of servers is a set of bits too.
 *
 * README.md gives the bounds, the abstractions and the broken variants.
 *
 * Each #ifdef switch is off by default. It either breaks a rule, to show that the search notices,
 * or adds behaviour at the price of more states. roster-change.searches turns each on where it is
 * needed, and README.md has the figures that were measured. See journal/decisions/roster-model.md.
 */

#ifndef SERVERS
#define SERVERS 4   /* up to 6 */
#endif
#ifndef FOUNDERS
#define FOUNDERS 3  /* the size of the first roster */
#endif
#ifndef VIEWS
#define VIEWS 3     /* view changes, up to 5; each may start a change of roster */
#endif
#ifndef EDITS
#define EDITS 1     /* edits multicast, over all views */
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 1 /* times that a disk goes bad, within `mayGoBad` */
#endif
#ifndef SMALLEST
#define SMALLEST 3  /* the size below which no roster shrinks */
#endif
#ifndef CALM
#define CALM 0      /* view changes before any edit or bad disk; it only hurries the broken variants */
#endif

#define NO_VIEW 7

#define only(m) (1 << (m))
#define has(set, m) (((set) >> (m)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))
#define majority(roster) (size(roster) / 2 + 1)
#define isMajority(set, roster) (size((set) & (roster)) >= majority(roster))

/* With -DSIBLINGS, server 0 and the first spare are lanes of one host, whose disks count as one. */
#ifdef SIBLINGS
#define LANES (only(0) | only(FOUNDERS))
#else
#define LANES 0
#endif
#define hostOf(m) (has(LANES, m) -> LANES : only(m))
#ifdef SIBLINGS_TOGETHER
#define hasOneLanePerHost(roster) true
#else
#define hasOneLanePerHost(roster) (size((roster) & LANES) <= 1)
#endif

#define editOf(n) (1 << (2 * (n)))
#define recordOf(n) (editOf(n) >> 1) /* The founding view's precedes the log, and has no bit. */
#define isPrefix(log, of) (((log) & ~(of)) == 0)
#define lastViewOf(log) \
  ((log >= recordOf(1)) + (log >= recordOf(2)) + (log >= recordOf(3)) + (log >= recordOf(4)) + (log >= recordOf(5)))

typedef Server {
  unsigned log : 11;
  unsigned knows : 3;   /* the epoch of the latest roster that it knows to be installed */
  unsigned follows : 3; /* the view that names it, until it promises more */
  unsigned past : 3     /* it can join no view up to this one, by its promise or its incarnation */
}

typedef View {
  unsigned log : 11;    /* all that its sequencers have sent, after the history that it inherited */
  unsigned epoch : 3;
  unsigned roster : 6;
  unsigned former : 6;  /* another roster if the view is joint, or else the same */
  unsigned base : 3;    /* the installed epoch that its coordinator knew */
  bit namesNewcomer;    /* it is a swap, and names the process that its newcomer still is */
  bit isUnheard;        /* its coordinator will leave it without having heard enough to install it */
  unsigned ackedRecord : 6;
  unsigned ackedEdit : 6
}

Server server[SERVERS];
View view[VIEWS + 1];
byte rosterAt[VIEWS + 1]; /* by epoch, the rosters that are installed */
unsigned safe : 11;       /* all that anyone may have delivered or confirmed */
unsigned installed : 3;   /* the latest epoch in `rosterAt` */
unsigned retired : 3;     /* each roster below this epoch was once known by all its servers to be over */
unsigned views : 3;
unsigned edits : 3;
unsigned badDisks : 3;
bit hasProposed;          /* a change of roster, in any view */
byte promised;            /* the servers that remember promising the latest view's number */
byte bad;                 /* those whose disk went bad, and has not been flushed since */
byte notIntact;           /* those that know that they are empty or damaged; the other bad ones are old */

hidden byte i, j, set, allowed;
hidden short entry;

#define my server[me]
#define isJoint(n) (view[n].epoch > view[n].base)
#define newcomerOf(n) (view[n].roster & ~view[n].former)
#define isSwap(n) (size(view[n].roster ^ view[n].former) == 2)

/* ---- What is checked ------------------------------------------------------------------------- */

hidden byte oneOrder, oneRoster, confirmedIsKept, readIsFresh, numbersRise, cutIsCurrent, witnessed;

/* A broken variant must break a promise, not merely a lemma. */
#ifdef BROKEN
#define lemma(claim) skip
#else
#define lemma(claim) assert(claim)
#endif

/* With -DWITNESS=X, the search fails on reaching X, which shows that X can be reached. */
#define SERVER_REPLACED 1
#define RIVAL_INSTALLED 2
#define CHANGE_CARRIED_ON 3
#define STALE_COORDINATOR 4
#define GUEST_SETS_CUT 5
#define ERASED_SERVER_RETURNS 6
#define CHANGE_WITHDRAWN 7
#define EMPTY_NEWCOMER_COUNTS 8
#ifndef WITNESS
#define WITNESS 0
#endif

inline witness(what, condition) {
  witnessed = (WITNESS == what && (condition));
  assert(!witnessed)
}

/* With -DLATE_JOINERS a view also names servers that did not report, and they join it at any time. */
#ifdef LATE_JOINERS
#define mayJoin(m, n) (server[m].past < n && n <= views)
#define pass(m, n) server[m].past = (n > server[m].past -> n : server[m].past)
#else
#define mayJoin(m, n) false
#define pass(m, n) skip
#endif

inline findFollowers(n) {
  set = 0;
  for (j : 0 .. SERVERS - 1) { set = set | ((server[j].follows == n || mayJoin(j, n)) << j) }
}

/* Any server may now deliver this much of view n's log, and the rosters in it. */
inline becomeSafe(n, upTo) {
  printf("log %d of view %d is safe\n", upTo, n);
  oneOrder = (isPrefix(safe, upTo) || isPrefix(upTo, safe));
  assert(oneOrder);
  for (i : 1 .. n) {
    if
    :: upTo & ~safe & recordOf(i) ->
      oneRoster = (view[i].epoch == installed + 1 ||
        (view[i].epoch == installed && view[i].roster == rosterAt[installed]));
      assert(oneRoster);
      installed = view[i].epoch;
      rosterAt[installed] = view[i].roster
    :: else ->
      witness(RIVAL_INSTALLED, i < n && isJoint(i) && isJoint(n) &&
        view[i].epoch == view[n].epoch && view[i].roster != view[n].roster)
    fi
  }
  safe = safe | upTo;

  /* No earlier view can still finish a read round, for which its new roster alone is asked.
   * A swap's view lets no read pass until its own record is delivered. */
  for (i : 0 .. n - 1) {
    findFollowers(i);
    readIsFresh = !isMajority(set, view[i].roster) || (isSwap(i) && !isPrefix(recordOf(i), safe));
    lemma(readIsFresh)
  }
}

inline checkConfirmedIsKept() {
  confirmedIsKept = false;
  for (j : 0 .. SERVERS - 1) {
    confirmedIsKept = confirmedIsKept || (has(rosterAt[installed], j) && isPrefix(safe, server[j].log))
  }
  assert(confirmedIsKept)
}

/* Clears acknowledgements that can make no further difference, so that states which differ only there are one. */
inline tidy() {
  for (i : 0 .. views) {
    findFollowers(i);
    if
    :: isPrefix(recordOf(i), safe) || set == 0 -> view[i].ackedRecord = 0
    :: else
    fi;
    if
    :: isPrefix(editOf(i), safe) || set == 0 -> view[i].ackedEdit = 0
    :: else
    fi
  }
#ifndef NO_OLD_DISK
  checkConfirmedIsKept();
#endif
  skip
}

/* ---- Logging --------------------------------------------------------------------------------- */

inline onViewRecord(n) {
#ifndef LOGGING_TEACHES_NOTHING
  my.knows = (view[n].base > my.knows -> view[n].base : my.knows);
#endif
  my.follows = (my.follows < n -> NO_VIEW : my.follows);
  pass(me, n - 1);
  promised = promised | ((n == views) << me);
  if
  :: my.follows == n -> notIntact = notIntact & ~only(me); bad = bad & ~only(me)
  :: else
  fi
}

/* One write towards `source`: drops a conflicting suffix, or else logs the next entry. */
inline fetchFrom(source) {
  if
  :: !isPrefix(my.log, source) -> my.log = my.log & source
  :: else ->
    entry = source & ~my.log;
    entry = entry & -entry;
    my.log = my.log | entry;
    if
    :: entry == recordOf(lastViewOf(entry)) -> onViewRecord(lastViewOf(entry))
    :: else
    fi
  fi;
  printf("server %d has log %d\n", me, my.log)
}

#ifdef NEW_MAJORITY_INSTALLS
#define recordIsSafe(n) isMajority(view[n].ackedRecord, view[n].roster)
#else
#define recordIsSafe(n) \
  (isMajority(view[n].ackedRecord, view[n].roster) && isMajority(view[n].ackedRecord, view[n].former))
#endif
#ifdef FOLLOWER_INSTALLS
#define mayInstall(n) true
#else
#define mayInstall(n) (!view[n].isUnheard)
#endif
#define editIsSafe(n) (mayInstall(n) && isPrefix(recordOf(n), safe) && isMajority(view[n].ackedEdit, view[n].roster))

inline acknowledge(n) {
  view[n].ackedRecord = view[n].ackedRecord | only(me);
  view[n].ackedEdit = view[n].ackedEdit | (isPrefix(editOf(n), my.log) << me);
  if
  :: n > 0 && mayInstall(n) && recordIsSafe(n) -> becomeSafe(n, (view[n].log & ~editOf(n)))
  :: else
  fi;
  if
  :: editIsSafe(n) ->
    witness(SERVER_REPLACED, installed == 2 && view[n].roster != rosterAt[0] && view[n].epoch == 2);
    becomeSafe(n, view[n].log)
  :: else
  fi
}

#define myView view[my.follows]
#define mayEdit (edits < EDITS && my.follows >= CALM && !isPrefix(editOf(my.follows), myView.log))

/* Flush and ordinary multicast are the same step: log what comes next in the view's order. */
inline work() {
  d_step {
    my.follows != NO_VIEW && (!isPrefix(myView.log, my.log) || mayEdit) ->
    witness(ERASED_SERVER_RETURNS, me < FOUNDERS && has(notIntact & ~bad & myView.roster, me));
    if
    :: has(bad, me) -> my.log = myView.log & (recordOf(my.follows) - 1) /* It says anything until flushed. */
    :: !has(bad, me) && isPrefix(myView.log, my.log) -> edits++; myView.log = myView.log | editOf(my.follows)
    :: else
    fi;
    fetchFrom(myView.log);
    if
    :: my.log > 0 && lastViewOf(my.log) == my.follows -> acknowledge(my.follows)
    :: else
    fi;
    tidy()
  }
}

inline join() {
  atomic {
    mayJoin(me, views) ->
    select (late : my.past + 1 .. views);
    d_step { my.follows = late; pass(me, late); late = 0; tidy() }
  }
}

/* ---- Changing the view ----------------------------------------------------------------------- */

#define isQuorumOf(answers, roster, proven, intact) \
  (isMajority(answers & (proven), roster) || size(answers & (intact) & roster) > majority(roster) || \
   (isPrefix(roster, answers) && isMajority(answers & (intact), roster)))
#define isQuorum(answers, roster) isQuorumOf(answers, roster, ~bad & ~notIntact, ~notIntact)

#define cutView view[lastViewOf(cut)]
#define cutIsAhead (cutView.epoch > base)

/*
 * The majorities of a swap's two rosters need not intersect, so a cut that ends in one needs a quorum
 * of both. The newcomer counts as proven if it is the process that the cut's view names, even if it has
 * not been flushed, and otherwise like a member.
 */
#define newcomer newcomerOf(lastViewOf(cut))
#ifdef ANY_NEWCOMER_COUNTS
#define countedNewcomer newcomer
#else
#define countedNewcomer (cutView.namesNewcomer -> newcomer : 0)
#endif
#define beside(members) ((members) | countedNewcomer)
#ifdef OLD_QUORUM_CARRIES_ON
#define mayCarryOn true
#else
#define mayCarryOn (!cutIsAhead || !isSwap(lastViewOf(cut)) || \
  isQuorumOf(reporters, cutView.roster, beside(~bad & ~notIntact), beside(~notIntact)))
#endif

inline chooseJudge() {
  judge = rosterAt[base];
#ifdef JUDGE_BY_UNINSTALLED /* the roster of the coordinator's own last view */
  select (next : 0 .. SERVERS - 1);
  if
  :: has(reporters, next) && view[lastViewOf(server[next].log)].epoch > base ->
    judge = view[lastViewOf(server[next].log)].roster
  :: else
  fi
#endif
}

/*
 * Gossip may have told the coordinator of any roster that was ever installed. Any servers may report,
 * guests too, unless they know of a later one.
 */
inline gatherReports() {
  select (base : 0 .. installed);
  do
  :: next == SERVERS -> break
  :: next < SERVERS -> next++
  :: d_step {
    next < SERVERS && server[next].knows <= base ->
    reporters = reporters | only(next);
    cut = (server[next].log > cut -> server[next].log : cut);
    next++
  }
  od;
  next = 0
}

/* The donor may have more of the cut's view by now, and a bad disk may hold any history at all. */
inline extendCut() {
  if
  :: skip
  :: cut != cutView.log -> cut = cutView.log
  :: reporters & bad ->
    select (next : 0 .. views);
    if
    :: view[next].base <= base && view[next].log > cut -> cut = view[next].log
    :: view[next].base <= base && (view[next].log & ~editOf(next)) > cut -> cut = view[next].log & ~editOf(next)
    :: else
    fi
  fi
}

/*
 * With -DWITHDRAWALS a cut may end before the joint views that their coordinator never installed. In
 * the code only that coordinator knows this, and here anyone does.
 */
inline withdraw() {
  do
  :: cutIsAhead && cutView.isUnheard ->
    witness(CHANGE_WITHDRAWN, recordIsSafe(lastViewOf(cut)));
    cut = cut & (recordOf(lastViewOf(cut)) - 1)
  :: break
  od
}

/* Adds a server or removes one. They are alike, so the first change is of server 0 or of the first spare. */
inline toggleAny() {
  select (next : 0 .. SERVERS - 1);
  roster = roster ^ only((hasProposed -> next : (next < FOUNDERS -> 0 : FOUNDERS)))
}

inline swapAny() {
  select (next : 0 .. (hasProposed -> SERVERS * SERVERS - 1 : 0));
  next = (hasProposed -> only(next / SERVERS) ^ only(next % SERVERS) : only(0) | only(FOUNDERS));
  roster = (size(roster & next) == 1 -> roster ^ next : 0)
}

inline chooseRoster() {
  former = rosterAt[base];
  if
#ifdef CHANGE_IS_DROPPED
  :: true ->
#else
  :: cutIsAhead ->
    roster = cutView.roster; epoch = cutView.epoch;
#ifdef SECOND_CHANGE_EARLY
    if
    :: skip
    :: former = roster; epoch++; toggleAny()
    fi
#endif
  :: else ->
#endif
    roster = rosterAt[base]; epoch = base;
    if
    :: skip
    :: epoch++; toggleAny()
#ifdef SWAPS
    :: epoch++; swapAny()
#endif
    fi
  fi
}

inline startView() {
  printf("view %d: servers %d cut at log %d by epoch %d, for roster %d of epoch %d\n",
    views + 1, reporters, cut, base, roster, epoch);

  /* Whatever number these reporters accept is above all that were cut, so none is cut twice. */
  numbersRise = ((reporters & promised & ~bad) != 0);
  lemma(numbersRise);
  cutIsCurrent = (isPrefix(safe, cut) && cutView.epoch >= base && cutView.epoch <= base + 1);
  lemma(cutIsCurrent);
  witness(CHANGE_CARRIED_ON, cutIsAhead && installed == base);
  witness(STALE_COORDINATOR, base < installed);
  witness(EMPTY_NEWCOMER_COUNTS, cutIsAhead && isSwap(lastViewOf(cut)) && !isQuorum(reporters, cutView.roster));

  views++;
  view[views].log = cut | recordOf(views);
  view[views].roster = roster;
  view[views].former = former;
  view[views].epoch = epoch;
  view[views].base = base;
#ifdef LATE_JOINERS
  view[views].namesNewcomer = isSwap(views);
#else
  view[views].namesNewcomer = isSwap(views) && (reporters & newcomerOf(views));
#endif
  hasProposed = hasProposed || epoch > 0;
  promised = reporters;
  set = 0;
  for (i : 0 .. SERVERS - 1) {
    if
    :: has(reporters, i) -> server[i].follows = views; pass(i, views)
    :: else
    fi;
    set = set | ((has(reporters, i) && server[i].log == cut) << i)
  }
  witness(GUEST_SETS_CUT, set != 0 && (set & rosterAt[base]) == 0);
  tidy()
}

proctype Coordinator() {
  byte base, next, reporters, judge, roster, former, epoch;
  short cut;
  do
  :: atomic {
    views < VIEWS ->
    gatherReports();
    chooseJudge();
    if
    :: isQuorum(reporters, judge) ->
      extendCut();
      withdraw();
      chooseRoster();
      if
      :: d_step { size(roster) >= SMALLEST && hasOneLanePerHost(roster) && mayCarryOn -> startView() }
#ifdef WITHDRAWALS
        if
        :: isJoint(views) -> view[views].isUnheard = true
        :: skip
        fi
#endif
      :: else
      fi
    :: else
    fi;
    d_step { base = 0; next = 0; reporters = 0; judge = 0; roster = 0; former = 0; epoch = 0; cut = 0 }
  }
  od
}

/* ---- Leaving --------------------------------------------------------------------------------- */

#define myLastView view[lastViewOf(my.log)]

/* Some later view has kept the roster, so this server's last one was never installed. */
#define keeps(n, e) (n <= views && n > lastViewOf(my.log) && view[(n <= views -> n : 0)].epoch <= e)
#define wasPassedOver(e) (keeps(2, e) || keeps(3, e) || keeps(4, e) || keeps(5, e))

#ifdef NEWCOMER_ERASES_EARLY
#define isAwaited(e) false
#else
#define isAwaited(e) (myLastView.epoch > e && has(myLastView.roster, me) && !wasPassedOver(e))
#endif

/* Gossip: it hears that the roster of epoch e is installed. Raising its promise ends its part in any view. */
inline erase(e) {
  d_step {
    e <= installed && e >= my.knows && !has(rosterAt[e], me) && !isAwaited(e) ->
    printf("server %d erases its log for epoch %d\n", me, e);
    my.log = 0;
    my.follows = NO_VIEW;
    notIntact = notIntact | only(me);
#ifdef NO_TOMBSTONE
    my.knows = 0;
#else
    my.knows = e;
#endif
    tidy()
  }
}

/* ---- Faults ---------------------------------------------------------------------------------- */

/*
 * The assumption. There is one old disk at most. Bad disks are a minority of every roster that has
 * been proposed and is not retired. A server that has left still counts in the rosters that it was
 * on, until it has heard again that they are over.
 */
#if defined(MINORITY_OF_LATEST_ROSTER)
#define counts(n) (view[n].epoch >= installed)
#elif defined(NO_OLD_DISK) /* Lose any number of disks: data may go, but no answer may be wrong. */
#define counts(n) false
#else
#define counts(n) (view[n].epoch >= retired)
#endif

inline mayGoBad(looksIntact) {
  allowed = (!looksIntact || (bad & ~notIntact & ~hostOf(me)) == 0);
  for (i : 0 .. views) {
    set = only(me);
    for (j : 0 .. SERVERS - 1) { set = set | ((has(bad & ~hostOf(me), j) && server[j].knows <= view[i].epoch) << j) }
    allowed = allowed &&
      (!counts(i) || !has(view[i].roster, me) || 2 * size(set & view[i].roster) < size(view[i].roster))
  }
}

/* Founders 1 and up are alike, so the first of them to go bad may as well be server 1. */
#ifdef SIBLINGS
#define mayBeNext has(LANES, me)
#else
#define mayBeNext (badDisks > 0 || me <= 1 || me >= FOUNDERS)
#endif

/* Its log and tombstone are gone. What it holds instead is chosen when it reports, in `extendCut`. */
inline goBad(looksIntact) {
  d_step {
    badDisks < BAD_DISKS && views >= CALM && mayBeNext ->
    mayGoBad(looksIntact);
    if
    :: allowed ->
      printf("server %d restarts with a bad disk, intact %d\n", me, looksIntact);
      badDisks++;
      bad = bad | only(me);
      notIntact = (notIntact & ~only(me)) | ((!looksIntact) << me);
      promised = promised & ~only(me);
      my.log = 0; my.knows = 0; my.follows = NO_VIEW;
      pass(me, views);
      for (i : 0 .. views) { view[i].namesNewcomer = view[i].namesNewcomer && newcomerOf(i) != only(me) }
      tidy()
    :: else
    fi;
    skip
  }
}

/* The news that a roster is over has reached all of its servers. */
inline retire() {
  d_step {
    me == 0 && retired < installed ->
    for (j : 0 .. SERVERS - 1) {
      server[j].knows = (has(rosterAt[retired], j) && server[j].knows <= retired -> retired + 1 : server[j].knows)
    }
    retired++
  }
}

proctype Member(byte me) {
  byte late;
  do
  :: work()
#ifdef LATE_JOINERS
  :: join()
#endif
  :: d_step { !has(bad, me) && !isPrefix(safe, my.log) -> fetchFrom(safe); tidy() } /* Learn in the background. */
  :: erase(0)
  :: erase(1)
  :: erase(2)
#if VIEWS >= 3
  :: erase(3)
#endif
#if VIEWS >= 4
  :: erase(4)
#endif
#if VIEWS >= 5
  :: erase(5)
#endif
#ifndef NO_OLD_DISK
  :: goBad(true)
#endif
#if BAD_DISKS > 1 /* Alone, a lost disk can do nothing that an old one can't. */
  :: goBad(false)
  :: retire()
#endif
  od
}

init {
  byte m;
  atomic {
    rosterAt[0] = only(FOUNDERS) - 1;
    view[0].roster = rosterAt[0];
    promised = rosterAt[0];
    notIntact = only(SERVERS) - 1 - rosterAt[0];
    for (m : 0 .. SERVERS - 1) {
      server[m].follows = (m < FOUNDERS -> 0 : NO_VIEW);
      run Member(m)
    }
    run Coordinator()
  }
}
