/*
 * The steps by which one replica's proof passes from process to process, with a crash at each.
 *
 * inherited-proof.pml shows that a group is safe if an heir has all that its predecessors have
 * acknowledged. This model shows that it has. There are two places, each with a disk, a boot mark
 * and at most one process. A batch is written, synced and marked in separate steps. At any moment a
 * process may be killed, a place may lose its power, the keeper may restart, and a disk may be
 * copied with what is not synced yet. The copy may be put into either place, any number of times.
 *
 * Each switch is off by default. It breaks a rule, and proof-handover.searches turns it on to show
 * that the search notices. See journal/decisions/claiming-a-proof.md.
 */

#ifndef STARTS
#define STARTS 3 /* processes after the first */
#endif
#ifndef COPIES
#define COPIES 1
#endif

#define NOWHERE 2

/* Processes are numbered from 1, and a lineage has the number of its first process. */
typedef Log {
  unsigned writer : 3;
  unsigned markFound : 3;   /* the writer in the mark from which the lineage was inherited */
  unsigned lineage : 3;
  unsigned batch : 5;
  unsigned provenLineage : 3;
  unsigned placeOfProof : 2;
  unsigned depositor : 3;
  unsigned reservedFor : 3; /* the only lineage that may use the deposit, or 0 */
  unsigned isComplete : 1   /* whether it has all that was acknowledged; no rule may read this */
}

#define IDLE 0
#define WRITTEN 1
#define SYNCED 2
#define HALF_MARKED 3

typedef Place {
  unsigned process : 3;
  unsigned markWriter : 3;
  unsigned markBatch : 5;
  unsigned stage : 2;
  unsigned isDirty : 1;
  unsigned hasClaimed : 1;
  unsigned isVouched : 1
}

/* Of each place: the process's memory, what a reader of the files sees, and what outlives the power. */
#define memory(p) logs[p]
#define files(p) logs[2 + (p)]
#define device(p) logs[4 + (p)]
#define spare(n) logs[6 + (n)]
Log logs[6 + COPIES];
Place place[2];
byte processes = 1, copies;

/* The keeper's record of the first claim of each deposit. */
byte heir[STARTS + 2], placeOfHeir[STARTS + 2];
bool hasKeeperRestarted;

hidden byte i, hasAll, keepsProof, witnessed;
hidden Log blank;

#define my memory(me)
#define here place[me]
#define isQuiet (here.process != 0 && here.stage == IDLE && !here.isDirty)
#define hasProof (my.provenLineage == my.lineage)

inline copy(from, to) {
  to.writer = from.writer; to.markFound = from.markFound; to.lineage = from.lineage;
  to.batch = from.batch; to.provenLineage = from.provenLineage; to.placeOfProof = from.placeOfProof;
  to.depositor = from.depositor; to.reservedFor = from.reservedFor; to.isComplete = from.isComplete
}

/* Every other log, and every copy that was taken before, lacks what this process has just done. */
inline outdateOthers() {
  for (i : 0 .. 5 + COPIES) { logs[i].isComplete = (i < 6 && i % 2 == me) }
  skip
}

#if defined(ANY_UNMARKED_WRITER)
#define isUnmarked (my.markFound != 0)
#elif defined(ONLY_THE_MARKED_WRITER)
#define isUnmarked false
#else
#define isUnmarked (my.markFound != 0 && my.markFound == here.markWriter)
#endif

inline start() {
  processes++;
  printf("process %d starts in place %d\n", processes, me);
  here.process = processes;
  copy(files(me), my);
  if
  :: my.batch >= here.markBatch && (my.writer == here.markWriter || isUnmarked) -> my.markFound = here.markWriter
  :: else -> my.markFound = 0; my.lineage = processes; my.provenLineage = 0
  fi;
  my.writer = processes;
  here.isDirty = true;
#ifdef ONLY_KILLS
  /* No kill loses the proof: the log has it, or a claim will get it. */
  keepsProof = hasProof || (my.depositor != 0 && (my.reservedFor == 0 || my.reservedFor == my.lineage) &&
                            (heir[my.depositor] == 0 || heir[my.depositor] == my.lineage));
  assert(keepsProof)
#endif
}

inline kill() {
  printf("the process in place %d ends\n", me);
  copy(blank, my);
  here.process = 0; here.stage = IDLE; here.isDirty = false; here.hasClaimed = false; here.isVouched = false
}

inline deposit() {
  printf("process %d deposits its proof\n", here.process);
  my.provenLineage = 0;
  my.depositor = here.process;
#ifdef RELEASED_AT_ONCE
  my.placeOfProof = NOWHERE;
#else
  my.reservedFor = my.lineage;
#endif
  here.isVouched = false;
  here.isDirty = true
}

inline claim() {
  printf("process %d claims the deposit of %d\n", here.process, my.depositor);
  here.hasClaimed = true;
  if
#ifndef LAST_CLAIM_WINS
  :: heir[my.depositor] != 0
#endif
  :: else -> heir[my.depositor] = my.lineage; placeOfHeir[my.depositor] = me
  fi
}

#ifdef HEIR_BY_PLACE
#define isHeir (placeOfHeir[my.depositor] == me)
#else
#define isHeir (heir[my.depositor] == my.lineage)
#endif

inline settle() {
  my.provenLineage = (isHeir && (my.reservedFor == 0 || my.reservedFor == my.lineage) -> my.lineage : 0);
#ifdef LOSER_TAKES_A_VOUCH
  my.placeOfProof = me;
#else
  my.placeOfProof = (my.placeOfProof == NOWHERE || placeOfHeir[my.depositor] != me -> placeOfHeir[my.depositor] : my.placeOfProof);
#endif
  my.depositor = 0; my.reservedFor = 0;
  here.hasClaimed = false;
  here.isDirty = true
}

/* The word is false if another copy has run since, which a keeper that has restarted cannot tell. */
#define isWordTrue (my.isComplete && (!hasKeeperRestarted || heir[my.depositor] == 0 || placeOfHeir[my.depositor] == me))
#ifdef VOUCH_BEFORE_THE_ANSWER
#define isSettled true
#else
#define isSettled (my.depositor == 0 || hasKeeperRestarted)
#endif

#ifdef HEIR_RELEASES
#define mayRelease true
#else
#define mayRelease (my.depositor == here.process)
#endif

proctype Machine(byte me) {
  do
  :: d_step { here.process == 0 && processes <= STARTS && files(me).writer != 0 -> start() }
  :: d_step { here.process != 0 -> kill() }

  :: d_step { here.isDirty && here.stage == IDLE -> my.batch++; copy(my, files(me)); here.isDirty = false; here.stage = WRITTEN }
  :: d_step { here.stage == WRITTEN -> copy(files(me), device(me)); here.stage = SYNCED }
  :: d_step { here.stage == SYNCED -> here.markWriter = here.process; here.stage = HALF_MARKED }
  :: d_step { here.stage == HALF_MARKED -> here.markBatch = my.batch; here.stage = IDLE }

  /* An acknowledgement follows a batch of its own. One is enough to outdate all other logs. */
  :: d_step {
    isQuiet && (hasProof || here.isVouched) ->
    printf("process %d acknowledges as proven\n", here.process);
    hasAll = my.isComplete;
    assert(hasAll);
    if
    :: files(1 - me).isComplete || spare(0).isComplete || spare(COPIES - 1).isComplete ->
      my.batch++; copy(my, files(me)); copy(my, device(me)); here.markBatch = my.batch;
      outdateOthers()
    :: else
    fi
  }

  :: d_step { isQuiet && hasProof && !hasKeeperRestarted -> deposit() }
  :: d_step {
    isQuiet && my.reservedFor == my.lineage && mayRelease ->
    /* A log without the deposit is an old copy from now on. */
    for (i : 0 .. 5 + COPIES) { logs[i].isComplete = logs[i].isComplete && logs[i].depositor == my.depositor }
    my.reservedFor = 0; my.placeOfProof = NOWHERE; here.isDirty = true
  }
  :: d_step { isQuiet && my.depositor != 0 && my.depositor != here.process && !here.hasClaimed && !hasKeeperRestarted -> claim() }
  :: d_step { here.hasClaimed -> settle() }

#ifndef ONLY_KILLS
  :: d_step {
    isQuiet && !hasProof && !here.isVouched && my.depositor != here.process &&
    isWordTrue && isSettled && my.placeOfProof != 1 - me ->
    printf("process %d is vouched for\n", here.process);
    here.isVouched = true; my.placeOfProof = me; here.isDirty = true;
    for (i : 0 .. 5 + COPIES) { logs[i].isComplete = (i == me) }
    skip
  }
  :: d_step {
    here.process == 0 ->
    printf("place %d loses its power\n", me);
    copy(device(me), files(me)); here.markWriter = 0; here.markBatch = 0
  }
  :: d_step { copies < COPIES && files(me).writer != 0 -> printf("disk %d is copied\n", me); copy(files(me), spare(copies)); copies++ }
  :: d_step { here.process == 0 && copies > 0 -> printf("place %d gets the first copy\n", me); copy(spare(0), files(me)); copy(spare(0), device(me)) }
#if COPIES > 1
  :: d_step { here.process == 0 && copies > 1 -> printf("place %d gets the second copy\n", me); copy(spare(1), files(me)); copy(spare(1), device(me)) }
#endif
#endif
#ifdef WITNESS
  :: d_step { witnessed = me == 1 && isQuiet && hasProof; assert(!witnessed) }
#endif
  od
}

init {
  atomic {
    memory(0).writer = 1; memory(0).lineage = 1; memory(0).provenLineage = 1; memory(0).isComplete = true;
    copy(memory(0), files(0)); copy(memory(0), device(0));
    place[0].process = 1; place[0].markWriter = 1;
    run Machine(0); run Machine(1)
  }
#ifndef ONLY_KILLS
  hasKeeperRestarted = true
#endif
}
