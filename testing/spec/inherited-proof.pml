/*
 * The group of two-processes.pml, in which server 0 restarts any number of times, on its current
 * disk or on an old copy, and its new process may inherit the proof of the one before.
 *
 * With -DMARK the machine's memory says what the disk held when the process ended. With -DDEPOSIT
 * a process that stops cleanly may leave its proof with one peer. With -DTO_TWO nothing is
 * inherited, but the roster may shrink to two servers.
 *
 * With -DVOUCH an operator may vouch for a disk that never went back, and server 0 may start on a
 * current copy in another place, while the original stays beside its mark. A vouch excuses the
 * admissions up to some number. With -DFAILED_PROPOSAL one proposal admits process 0 and fails, and
 * views with lower numbers may follow among the servers that did not promise it.
 *
 * With -DTOGETHER server 1 may restart too, on its current disk, and inherit with no peer proven.
 *
 * Server 0's second process stands for a start on another machine, which neither reads nor changes
 * the mark. Its disk is empty or, with -DCOPIED_DISK, a copy. With -DALONE it never starts.
 *
 * Each switch is off by default, and inherited-proof.searches turns it on where it is needed. See
 * journal/decisions/restart-beside-a-dead-server.md.
 */

#define HEIR_CONFIRMS 4
#define HEIRS_CONFIRM 5

/* A proof is out of date if an earlier process of server 0 was admitted after the disk's last flush. */
unsigned viewsAtStart : 3;

/* The failed proposal's number lies just above view failedAbove. */
byte promisedFailed;
unsigned failedAbove : 3;
bool isFailedPassed, excusesFailed;
unsigned excused : 3;
#define later(a, b) ((a) > (b) -> (a) : (b))
#define currentThrough(p) later(process[p].flushedView, (p == 0) * (excusesFailed -> failedAbove : excused))
#define onViewStarted() \
  isFailedPassed = isFailedPassed || (reporters & promisedFailed) != 0; \
  failedAbove = (promisedFailed == 0 || isFailedPassed -> failedAbove : views)

#ifndef TRUST_OUTDATED
#define outdatedBy(known) (((admissionsOf(0, known) & (only(viewsAtStart) - 1)) >> currentThrough(0)) != 0)
#endif

#include "two-processes.pml"

/* What a disk says beside the replica's state. Serials count the restarts, and 0 is none. */
typedef Claim {
  bool wasProven;
  unsigned deposited : 3;
  unsigned depositedIn : 3 /* the view of the last flush before it */
}

Process oldDisk;
Claim claim, oldClaim;
bool hasOldDisk, isHeir, isOtherHeir, isAway, isCurrent = true;
unsigned serial : 3 = 1;
unsigned oldSerial : 3;
byte keptBy[SERVERS]; /* the serial that each peer has in its memory */

#ifndef STOPS
#define STOPS 2
#endif

#define isSameState(a, b) \
  (a.log == b.log && a.promise == b.promise && a.flushedView == b.flushedView && a.admissions == b.admissions)

/* A flush erases the record of a deposit. */
#ifdef DEPOSIT_OUTLIVES_FLUSH
#define hasRecordOf(n) (claim.deposited == n)
#else
#define hasRecordOf(n) (claim.deposited == n && claim.depositedIn == my.flushedView)
#endif

inline copyClaim(from, to) {
  to.wasProven = from.wasProven;
  to.deposited = from.deposited;
  to.depositedIn = from.depositedIn
}

inline inherit() {
  printf("process 0 inherits a proof\n");
  proven = proven | only(me);
  isHeir = true
}

/* The proof goes to one keeper, so neither the mark nor another peer can hand it on as well. */
inline deposit(keeper) {
  printf("process 0 leaves its proof with %d\n", keeper);
  claim.deposited = serial;
  claim.depositedIn = my.flushedView;
  keptBy[keeper] = serial;
#ifdef DEPOSIT_WITH_ALL
  for (i : 1 .. SERVERS - 1) { keptBy[i] = serial }
#endif
#if !defined(DEPOSIT_KEEPS_MARK) && !defined(ACKS_AFTER_DEPOSIT)
  proven = proven & ~only(me);
#endif
  skip
}

/* The mark matches if the disk was last written by the process that ends, and lacks nothing. */
inline stop(goesBack, keepsMemory) {
  printf("process 0 restarts; old disk %d, same boot %d\n", goesBack, keepsMemory);
  claim.wasProven = has(proven, me);
#ifdef MARK_ON_THE_DISK
  matches = true;
#else
  matches = !goesBack || (oldSerial == serial && isSameState(oldDisk, my));
#endif
#ifdef VOUCH
  matches = matches || isAway;
  isAway = isAway && !goesBack;
  isCurrent = isCurrent && !goesBack;
#endif
  if
  :: goesBack -> copy(oldDisk, my); copyClaim(oldClaim, claim)
  :: else
  fi;
  serial++;
  viewsAtStart = views;
  isHeir = false;
  excused = 0;
  excusesFailed = false;
  restart();
#ifdef MARK
  if
  :: keepsMemory && matches && claim.wasProven -> inherit()
  :: else
  fi;
#endif
  matches = false;
  claim.wasProven = false
}

inline copyDisk() {
  copy(my, oldDisk);
  copyClaim(claim, oldClaim);
  oldClaim.wasProven = has(proven, me);
  oldSerial = serial;
  hasOldDisk = true
}

#ifdef VOUCH_ANYWHERE
#define mayVouch true
#else
#define mayVouch !(isAway && oldClaim.wasProven && oldDisk.flushedView == my.flushedView)
#endif

/* The keeper of a deposit must be in reach, and so has spent it. */
inline vouch() {
  printf("process 0 is vouched for\n");
#ifndef VOUCH_WITHOUT_KEEPER
  for (i : 1 .. SERVERS - 1) { keptBy[i] = (hasRecordOf(keptBy[i]) -> 0 : keptBy[i]) }
#endif
  proven = proven | only(me);

  /* Any later admission is promised by both other servers, so it is above what either has promised. */
#if defined(VOUCH_IS_UNDATED)
  excused = VIEWS
#elif defined(VOUCH_HAS_OWN_DATE)
  excused = my.promise;
  excusesFailed = has(promisedFailed, me) && failedAbove >= excused
#else
  excused = later(process[1].promise, process[2].promise);
  excusesFailed = (promisedFailed & ~only(me)) != 0 && failedAbove >= excused
#endif
}

active proctype Machine() {
  byte me, keeper;
  bool matches, otherHasProof;
  running != 0;
  do
  :: d_step { !hasOldDisk -> copyDisk() }
#ifdef VOUCH
  :: d_step { serial <= STOPS && !hasOldDisk -> copyDisk(); stop(false, false); isAway = true }
  :: d_step { isCurrent && !has(running, SERVERS) && serial > 1 && mayVouch -> vouch() }
#endif
#ifdef VOUCH_FOR_THE_COPY
  :: d_step { has(running, SERVERS) && isSameState(my, process[SERVERS]) -> proven = proven | only(SERVERS) }
#endif
#ifdef FAILED_PROPOSAL
  :: d_step { promisedFailed == 0 && serial > 1 -> promisedFailed = only(me); failedAbove = views }
  :: d_step { promisedFailed == only(me) && !isFailedPassed -> promisedFailed = promisedFailed | only(1) }
#endif
  :: d_step { serial <= STOPS -> stop(false, false) }
  :: d_step { serial <= STOPS && hasOldDisk -> stop(true, false) }
#ifdef MARK
  :: d_step { serial <= STOPS -> stop(false, true) }
  :: d_step { serial <= STOPS && hasOldDisk -> stop(true, true) }
#endif
#ifdef TOGETHER
  /* Its mark lasts until it is used, and after a reboot it is never used. */
  :: d_step { me = 1; otherHasProof = otherHasProof || has(proven, me); restart(); me = 0 }
  :: d_step { otherHasProof -> proven = proven | only(1); otherHasProof = false; isOtherHeir = (WITNESS == HEIRS_CONFIRM) }
  :: d_step {
    witness(HEIRS_CONFIRM, isHeir && isOtherHeir && views > 0 && isPrefix(editOf(views), safe) && process[SERVERS - 1].promise == 0)
  }
#endif
#ifdef DEPOSIT
  :: atomic {
    serial <= STOPS && has(proven, me) && claim.deposited != serial ->
    select (keeper : 1 .. SERVERS - 1);
    d_step {
      deposit(keeper);
#ifndef ACKS_AFTER_DEPOSIT
      stop(false, true);
#endif
      keeper = 0
    }
  }
  :: atomic {
    select (keeper : 1 .. SERVERS - 1);
    d_step {
      if
      :: keptBy[keeper] != 0 && hasRecordOf(keptBy[keeper]) && claim.deposited != serial -> inherit()
      :: else
      fi;
#ifndef DEPOSIT_USED_TWICE
      keptBy[keeper] = 0;
#endif
      keeper = 0
    }
  }
#endif
  /* A view that one server has not promised has made an edit safe with the heir's help. */
  :: d_step {
    witness(HEIR_CONFIRMS, isHeir && views > 0 && isPrefix(editOf(views), safe) && process[SERVERS - 1].promise == 0)
  }
  od
}
