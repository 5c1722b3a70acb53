/*
 * One group in which servers have two live processes each, while views and the roster change.
 *
 * Process m < SERVERS is the first of server m, and process SERVERS + m is its second. A second
 * process has an empty disk or, with -DCOPIED_DISK, a copy of the first one's from any moment. No
 * process ever stops, and no link or directory keeps any of them out. With -DOLD_DISK the last
 * server goes back once to a copy of its disk, and with -DRESTARTS the first processes may restart.
 *
 * As in roster-change.pml, a change of view is one step, views are numbered in the order of their
 * cuts, and a log is a set of bits.
 *
 * README.md gives the bounds, the abstractions and the broken variants.
 *
 * Each #ifdef switch is off by default. It either breaks a rule, to show that the search notices,
 * or adds behaviour at the price of more states. two-processes.searches turns each on where it is
 * needed, and README.md has the figures that were measured. See
 * journal/bugs/replaced-server-forks-the-board.md.
 */

#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef FOUNDERS
#define FOUNDERS SERVERS /* the size of the first roster, which changes if SERVERS is 4, or with -DSHRINKING */
#endif
#ifndef TWINS
#define TWINS 1          /* servers with a second process, 1 or 2 */
#endif
#ifndef VIEWS
#define VIEWS 3          /* view changes, up to 4 */
#endif
#ifndef EDITS
#define EDITS 1          /* edits multicast, over all views */
#endif

#define PROCESSES (SERVERS + TWINS)

#define only(m) (1 << (m))
#define has(set, m) (((set) >> (m)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define majority(roster) (size(roster) / 2 + 1)
#define nameOf(p) ((p) % SERVERS)
#define twinOf(p) (p < SERVERS -> p + SERVERS : p - SERVERS)
#define hasTwin(p) (nameOf(p) < TWINS)
#define namesOf(set) (((set) | ((set) >> SERVERS)) & (only(SERVERS) - 1))
#define processesOf(roster) ((roster) | ((roster) << SERVERS))
#define isMajority(set, roster) (size(namesOf(set) & (roster)) >= majority(roster))

#define editOf(n) (1 << (2 * (n)))
#define recordOf(n) (editOf(n) >> 1) /* The founding view's precedes the log, and has no bit. */
#define isPrefix(log, of) (((log) & ~(of)) == 0)
#define lastViewOf(log) ((log >= recordOf(1)) + (log >= recordOf(2)) + (log >= recordOf(3)) + (log >= recordOf(4)))

/* Admissions are a set of bits too: one for each view that admitted a process of server 0 or 1. */
#define shiftOf(p) (4 * (2 * nameOf(p) + (p >= SERVERS)))
#define admission(p, n) (1 << (shiftOf(p) + n - 1))
#define admissionsOf(p, known) (((known) >> shiftOf(p)) & 15)

typedef Process {
  unsigned log : 9;
  unsigned promise : 3;
  unsigned flushedView : 3;
  unsigned knows : 3;      /* the epoch of the latest roster that it knows to be installed */
#ifdef SUPPLANTED_ONLY_AT_FLUSH
  unsigned carriedOut : 16;
#endif
  unsigned admissions : 16
}

typedef View {
  unsigned log : 9;        /* all that its sequencers have sent, after the history that it inherited */
  unsigned named : 7;
#ifdef SWAPS
  unsigned newcomer : 7;   /* the process that it named of the server that it swaps in, if any */
  unsigned swapView : 3;   /* the view that first proposed its roster, if that came by a swap */
#endif
  unsigned ackedRecord : 7;
  unsigned ackedEdit : 7;
  unsigned admissions : 16;
  unsigned roster : 5;
  unsigned former : 5;     /* another roster if the view is joint, or else the same */
  unsigned epoch : 3;
  unsigned base : 3        /* the installed epoch that its coordinator knew */
}

Process process[PROCESSES];
View view[VIEWS + 1];
byte rosterAt[VIEWS + 1];  /* by epoch, the rosters that are installed */
#ifdef SWAPS
byte swapViewAt[VIEWS + 1];
#endif
unsigned safe : 9;         /* all that anyone may have delivered or confirmed */
unsigned installed : 3;
unsigned views : 3;
unsigned edits : 3;
byte running, intact, proven; /* sets of processes, as each sees itself */

#ifdef OLD_DISK
Process image;
bool hasImage, wentBack;
#endif

hidden byte i, judgedIntact, judgedProven, supplanted, knowsAdmissions, set;
hidden int cut, known, carriedOut;

#define my process[me]
#define isSwap(n) (size(view[n].roster ^ view[n].former) == 2)

/* ---- What is checked ------------------------------------------------------------------------- */

hidden byte oneOrder, readIsFresh, numbersRise, witnessed;

/* A broken variant must break a promise, not merely a lemma. */
#ifdef BROKEN
#define lemma(claim) skip
#else
#define lemma(claim) assert(claim)
#endif

/* With -DWITNESS=X, the search fails on reaching X, which shows that X can be reached. */
#define SECOND_CONFIRMS 1
#define FIRST_RETURNS 2
#define OLD_DISK_RETURNS 3
#ifndef WITNESS
#define WITNESS 0
#endif

inline witness(what, condition) {
  witnessed = (WITNESS == what && (condition));
  assert(!witnessed)
}

inline findFollowers(n) {
  set = 0;
  for (cut : 0 .. PROCESSES - 1) { set = set | ((process[cut].promise <= n) << cut) }
  set = set & view[n].named
}

inline becomeSafe(n, upTo) {
  printf("log %d of view %d is safe\n", upTo, n);
  oneOrder = (isPrefix(safe, upTo) || isPrefix(upTo, safe));
  assert(oneOrder);
  for (i : 0 .. VIEWS) {
    if
    :: upTo & ~safe & recordOf(i) -> installed = view[i].epoch; rosterAt[installed] = view[i].roster;
#ifdef SWAPS
      swapViewAt[installed] = view[i].swapView
#endif
    :: else
    fi
  }
  safe = safe | upTo;

  /* No earlier view can still finish a read round. */
  for (i : 0 .. VIEWS) {
    findFollowers(i);
    readIsFresh = i >= n || !isMajority(set, view[i].roster) || (isSwap(i) && !isPrefix(recordOf(i), safe));
    lemma(readIsFresh)
  }
}

/* Clears what can make no further difference, so that states which differ only there are one. */
inline tidy() {
  for (i : 0 .. views) {
    findFollowers(i);
    view[i].named = set;
    view[i].ackedRecord = (set == 0 || isPrefix(recordOf(i), safe) -> 0 : view[i].ackedRecord);
    view[i].ackedEdit = (set == 0 || isPrefix(editOf(i), safe) -> 0 : view[i].ackedEdit);
    view[i].admissions = (set == 0 -> 0 : view[i].admissions)
  }
  skip
}

/* ---- Working in a view ----------------------------------------------------------------------- */

inline acknowledge(n) {
  view[n].ackedRecord = view[n].ackedRecord | only(me);
  view[n].ackedEdit = view[n].ackedEdit | (isPrefix(editOf(n), my.log) << me);
  if
  :: n > 0 && isMajority(view[n].ackedRecord, view[n].roster) && isMajority(view[n].ackedRecord, view[n].former) ->
    becomeSafe(n, (view[n].log & ~editOf(n)))
  :: else
  fi;
  if
  :: isPrefix(recordOf(n), safe) && isMajority(view[n].ackedEdit, view[n].roster) ->
    witness(SECOND_CONFIRMS, me == SERVERS);
    becomeSafe(n, view[n].log)
  :: else
  fi
}

inline flush(n) {
  printf("process %d is flushed into view %d\n", me, n);
  witness(FIRST_RETURNS, me == 0 && process[SERVERS].flushedView > 0 && process[SERVERS].flushedView < n);
#ifdef OLD_DISK
  witness(OLD_DISK_RETURNS, me == SERVERS - 1 && !has(proven, me) && has(proven, SERVERS));
#endif
#ifdef SUPPLANTED_ONLY_AT_FLUSH
  my.carriedOut = my.carriedOut | view[n].admissions;
#endif
  my.log = view[n].log & ~editOf(n);
  my.promise = n;
  my.flushedView = n;
  my.knows = (view[n].base > my.knows -> view[n].base : my.knows);
#ifndef FLUSH_TEACHES_NOTHING
  my.admissions = my.admissions | view[n].admissions;
#endif
  for (i : 0 .. TWINS - 1) {
    my.admissions = (has(view[n].roster | view[n].former, i) -> my.admissions : my.admissions & ~(255 << shiftOf(i)))
  }
  intact = intact | only(me);
  proven = proven | only(me)
}

inline work(n) {
  d_step {
    has(view[n].named, me) && (my.flushedView < n || my.log != view[n].log || (edits < EDITS && !isPrefix(editOf(n), my.log))) ->
    if
    :: my.flushedView < n -> flush(n)
    :: else ->
      edits = edits + !isPrefix(editOf(n), view[n].log);
      view[n].log = view[n].log | editOf(n);
      my.log = view[n].log
    fi;
    acknowledge(n);
    tidy()
  }
}

/* ---- Changing the view ----------------------------------------------------------------------- */

#ifndef currentThrough
#define currentThrough(p) process[p].flushedView /* A vouch can raise it; see inherited-proof.pml. */
#endif
#define isReplaced(p, known) (hasTwin(p) && (admissionsOf(twinOf(p), known) >> currentThrough(p)) != 0)
#define flushedEpochOf(p) (view[process[p].flushedView].epoch)

/* An earlier swap of the same epoch came to nothing, and lacks the admissions since. */
#if defined(SWAPS) && !defined(ANY_SWAP_TEACHES)
#define wasFlushedUnder(p, e) (flushedEpochOf(p) >= e && process[p].flushedView >= swapViewAt[e])
#else
#define wasFlushedUnder(p, e) (flushedEpochOf(p) >= e)
#endif

inline judge() {
  cut = 0; known = 0; carriedOut = 0; knowsAdmissions = false;
  for (i : 0 .. PROCESSES - 1) {
    if
    :: has(reporters, i) ->
      known = known | process[i].admissions;
#ifdef SUPPLANTED_ONLY_AT_FLUSH
      carriedOut = carriedOut | process[i].carriedOut;
#else
      carriedOut = known; /* Every proposal here has passed its recheck. */
#endif
      knowsAdmissions = knowsAdmissions || (has(rosterAt[base], nameOf(i)) && wasFlushedUnder(i, base));
      cut = (process[i].log > cut -> process[i].log : cut)
    :: else
    fi
  }
#ifdef HEARSAY_SUFFICES
  knowsAdmissions = true;
#endif
  set = 0;
#ifndef TRUST_REPLACED
  for (i : 0 .. PROCESSES - 1) { set = set | (isReplaced(i, known) << i) }
#endif
  supplanted = 0;
#if defined(OLD_DISK) && !defined(SUPPLANTED_COMPLETES)
  for (i : 0 .. PROCESSES - 1) { supplanted = supplanted | (isReplaced(i, carriedOut) << i) }
  supplanted = supplanted & intact;
#endif
#ifdef RESTARTED_COMPLETES
  supplanted = supplanted & proven;
#endif
#ifdef WAIT_ONLY_BESIDE_PROVEN
  supplanted = ((reporters & proven & ~set) == 0 -> supplanted & ~proven : supplanted);
#endif
  judgedProven = proven & ~set;
#ifdef outdatedBy
  judgedProven = judgedProven & ~outdatedBy(known); /* See inherited-proof.pml. */
#endif
#if defined(COPIED_DISK) || defined(REPLACED_IS_INTACT)
  judgedIntact = intact
#else
  judgedIntact = intact & ~set
#endif
}

#define isQuorum(roster) \
  (isMajority(reporters & judgedProven, roster) || \
   size(namesOf(reporters & judgedIntact) & roster) > majority(roster) || \
   (isPrefix(roster, namesOf(reporters)) && isMajority(reporters & judgedIntact, roster) && (reporters & supplanted) == 0))

#define next view[views]
#define cutView view[lastViewOf(cut)]

/*
 * A cut that ends in a swap needs a quorum of its new roster too. The process that its view named of
 * the newcomer counts as if it had been flushed into that view, and any other like a member.
 */
#ifdef SWAPS
inline judgeNewcomer() {
  set = cutView.newcomer;
  for (i : 0 .. PROCESSES - 1) {
    set = (hasTwin(i) && (admissionsOf(twinOf(i), known) >> lastViewOf(cut)) != 0 -> set & ~only(i) : set)
  }
  judgedProven = judgedProven | set;
  judgedIntact = judgedIntact | set
}
#endif

inline startView() {
  set = 0;
  for (i : 0 .. PROCESSES - 1) { set = set | ((process[i].promise == views) << i) }
  numbersRise = (reporters & set) != 0;
  lemma(numbersRise);
  views++;
#ifdef onViewStarted
  onViewStarted();
#endif
  printf("processes %d report for view %d, which names %d\n", reporters, views, named);

  next.base = base;
  next.former = rosterAt[base];
  if
  :: cutView.epoch > base -> next.epoch = cutView.epoch; next.roster = cutView.roster
  :: else -> next.epoch = base + (toggled != 0); next.roster = rosterAt[base] ^ toggled
  fi;
  next.log = cut | recordOf(views);
  next.named = named;
#ifdef SWAPS
  next.newcomer = (isSwap(views) -> named & processesOf(next.roster & ~next.former) : 0);
  next.swapView = (cutView.epoch > base -> cutView.swapView : (toggled == 0 -> swapViewAt[base] : isSwap(views) * views));
  judgedProven = judgedProven & processesOf(next.former); /* A learner is always admitted anew. */
#endif

  next.admissions = known;
  for (i : 0 .. PROCESSES - 1) {
    if
#ifdef NAME_UNADMITTED
    :: hasTwin(i) && has(named & ~proven, i) ->
#elif defined(RESTARTS)
    :: hasTwin(i) && has(named & ~judgedIntact, i) -> /* A restart admits no log. */
#else
    :: hasTwin(i) && has(named & ~judgedProven, i) ->
#endif
      next.admissions = next.admissions | admission(i, views)
    :: else
    fi
  }
  for (i : 0 .. PROCESSES - 1) {
    if
    :: has(reporters, i) ->
      process[i].promise = views;
      process[i].knows = base; /* The coordinator's status comes before its proposal. */
#ifndef LOG_ONLY_WITH_VIEW
      /* What only another reporter knew reaches this one no sooner than the view. */
      process[i].admissions = process[i].admissions | (next.admissions & ~known)
#endif
    :: else
    fi
  }
  tidy()
}

/*
 * Any running processes of different names may report, unless they know of a later roster than the
 * coordinator. The view names one process of every server, whether or not it has reported, or none
 * of a server that has two.
 */
proctype Coordinator() {
  byte m, base, reporters, named, toggled;
  do
  :: atomic {
    views < VIEWS ->
    select (base : 0 .. installed);
    do
    :: m == SERVERS -> break
    :: m < SERVERS && m < TWINS -> m++
    :: m < SERVERS -> named = named | only(m); m++
    :: m < SERVERS && process[m].knows <= base -> named = named | only(m); reporters = reporters | only(m); m++
    :: m < TWINS && has(running, SERVERS + m) ->
      named = named | only(SERVERS + m);
      if
      :: process[SERVERS + m].knows <= base -> reporters = reporters | only(SERVERS + m)
      :: skip
      fi;
      m++
    od;
#ifdef SHRINKING
    /* The servers without a second process are alike, so it may as well be the last that leaves. */
    toggled = (size(rosterAt[base]) > 3 -> only(size(rosterAt[base]) - 1) : 0);
#elif defined(TO_TWO)
    if
    :: toggled = only(SERVERS - 1) /* The last server leaves, or comes back. */
    :: skip
    fi;
#elif defined(SWAPS)
    if
    :: select (m : 0 .. SERVERS - 1); /* It changes places with the one server that is off the roster. */
      toggled = (size(rosterAt[base]) == 3 && has(rosterAt[base], m) -> only(m) | (only(SERVERS) - 1 - rosterAt[base]) : 0);
      toggled = (isPrefix(toggled & ~rosterAt[base], namesOf(named)) -> toggled : 0) /* It names its newcomer. */
#ifdef SINGLE_STEPS
    :: select (m : 0 .. SERVERS - 1); toggled = (size(rosterAt[base] ^ only(m)) >= 3 -> only(m) : 0)
#endif
    :: skip
    fi;
#elif SERVERS == 4
    if
    :: select (m : 0 .. SERVERS - 1); toggled = (size(rosterAt[base] ^ only(m)) >= 3 -> only(m) : 0)
    :: skip
    fi;
#endif
    d_step {
      judge();
      if
      :: knowsAdmissions && isQuorum(rosterAt[base]) && cutView.base <= base ->
#ifdef SWAPS
        if
        :: cutView.epoch > base && isSwap(lastViewOf(cut)) ->
          judgeNewcomer();
          if
          :: isQuorum(cutView.roster) -> startView()
          :: else
          fi
        :: else -> startView()
        fi
#else
        startView()
#endif
      :: else
      fi;
      m = 0; base = 0; reporters = 0; named = 0; toggled = 0
    }
  }
  od
}

/* ---- The processes --------------------------------------------------------------------------- */

inline restart() {
  proven = proven & ~only(me);
  for (i : 0 .. VIEWS) { view[i].named = view[i].named & ~only(me) }
  tidy()
}

inline copy(from, to) {
  to.log = from.log;
  to.promise = from.promise;
  to.flushedView = from.flushedView;
  to.knows = from.knows;
#ifdef SUPPLANTED_ONLY_AT_FLUSH
  to.carriedOut = from.carriedOut;
#endif
  to.admissions = from.admissions
}

proctype Server(byte me) {
  do
  :: work(0)
  :: work(1)
#if VIEWS >= 2
  :: work(2)
#endif
#if VIEWS >= 3
  :: work(3)
#endif
#if VIEWS >= 4
  :: work(4)
#endif
#ifdef COPIED_DISK
  :: d_step {
    !has(running, me) ->
    copy(process[nameOf(me)], my);
    intact = intact | (has(intact, nameOf(me)) << me);
    running = running | only(me)
  }
#endif
#ifdef OLD_DISK
  /* An empty disk is lost until it is flushed, and may not meet the old one. */
  :: d_step { !has(running, me) && has(proven, SERVERS - 1) -> running = running | only(me) }
  :: d_step { me == SERVERS - 1 && !hasImage -> copy(my, image); hasImage = true }
  :: d_step {
    me == SERVERS - 1 && hasImage && !wentBack && isPrefix(running, intact) ->
    printf("process %d goes back to an old disk\n", me);
    copy(image, my);
    wentBack = true;
    restart()
  }
#endif
#ifdef RESTARTS
  :: d_step {
    me < TWINS && has(proven, me) ->
    printf("process %d restarts\n", me);
    restart()
  }
#endif
  od
}

init {
  byte p;
  atomic {
    rosterAt[0] = only(FOUNDERS) - 1;
#ifdef TWIN_JOINS /* Server 0 is the spare one. */
    rosterAt[0] = rosterAt[0] << 1;
#endif
    view[0].roster = rosterAt[0]; view[0].former = rosterAt[0]; view[0].named = rosterAt[0];
    intact = rosterAt[0]; proven = rosterAt[0];
#if defined(COPIED_DISK) || defined(OLD_DISK) || defined(ALONE)
    running = only(SERVERS) - 1;
#else
    running = only(PROCESSES) - 1;
#endif
    for (p : 0 .. PROCESSES - 1) { run Server(p) }
    run Coordinator()
  }
}
