/*
 * Two of a board's three servers are killed and started any number of times, and their boot marks
 * always prove their disks. An operator may accept their loss while both are down, and the third
 * then goes on in a new era, out of their reach. They must not confirm an edit after that.
 *
 * inherited-proof.pml shows that a heir may count as proven. This model is about when it begins to.
 * Each switch is off by default, and breaks a rule. See journal/decisions/restart-together.md.
 */

bool isUp[2] = true, isProven[2] = true;
bool isAsking[2], isAnswered[2], answerSaysLost[2]; /* a barrier of this process, and its answer */
bool mirrorSaysLost[2];                             /* on the disk */
bool isLost, wereBothDown;

hidden byte lostStayOut, witnessed;

active [2] proctype Server() {
  byte me = _pid;
  do
  :: d_step {
    isUp[me] ->
    isUp[me] = false; isProven[me] = false;
#ifndef ANSWER_OUTLIVES_PROCESS
    isAsking[me] = false; isAnswered[me] = false;
#endif
  }
  :: d_step { !isUp[me] -> isUp[me] = true }
  :: d_step { isUp[me] -> isAsking[me] = true }
  :: d_step { isAsking[me] -> isAsking[me] = false; isAnswered[me] = true; answerSaysLost[me] = isLost }
  :: d_step {
    isUp[me] && isAnswered[me] ->
    isAnswered[me] = false;
    mirrorSaysLost[me] = mirrorSaysLost[me] || answerSaysLost[me];
    isProven[me] = isProven[me] || !mirrorSaysLost[me]
  }
  :: d_step { isUp[me] && isProven[1 - me] -> isProven[me] = true }
#ifdef TRUST_THE_MIRROR
  :: d_step { isUp[me] && !mirrorSaysLost[me] -> isProven[me] = true }
#endif
#ifdef HEIRS_TRUST_EACH_OTHER
  :: d_step { isUp[me] && isUp[1 - me] -> isProven[me] = true }
#endif
  :: d_step {
    isProven[0] && isProven[1] ->
    lostStayOut = !isLost;
    assert(lostStayOut);
#ifdef WITNESS
    witnessed = wereBothDown;
    assert(!witnessed)
#endif
  }
  od
}

active proctype Operator() {
  do
  :: d_step { !isUp[0] && !isUp[1] -> isLost = true }
  :: d_step { !isUp[0] && !isUp[1] -> wereBothDown = true }
  od
}
