package tessera.group;

import java.util.ArrayDeque;

/**
 * The replicas that are due a step. One verdict on a neighbour disturbs thousands, and somebody
 * waits for only a few of them. Those go first, and the others get a small share of each turn, so
 * that neither an edit nor a heartbeat is held up behind a failover.
 */
final class Agenda {
  // In routine steps.
  private static final int FULL_STEP_WORK = 4;

  /** The work that nobody waits for gets one part in so many, however much there is of the rest. */
  private static final int LEISURE_DIVISOR = 8;

  // A replica is in each at most once.
  private final ArrayDeque<Waker> pressing = new ArrayDeque<>();
  private final ArrayDeque<Waker> leisurely = new ArrayDeque<>();
  private final Permits catchUps;
  private final int workPerTurn;

  Agenda(Permits catchUps, int workPerTurn) {
    this.catchUps = catchUps;
    this.workPerTurn = workPerTurn;
  }

  void addPressing(Waker replica) {
    pressing.add(replica);
  }

  void addLeisurely(Waker replica) {
    leisurely.add(replica);
  }

  boolean isEmpty() {
    return pressing.isEmpty() && leisurely.isEmpty() && !catchUps.canWakeNext();
  }

  /** Does a turn's worth. */
  void run() {
    runPressing();
    for (int work = 0; work <= workPerTurn / LEISURE_DIVISOR; work += FULL_STEP_WORK) {
      if (leisurely.isEmpty()) {
        catchUps.wakeNext();
      }
      if (leisurely.isEmpty()) {
        return;
      }
      leisurely.remove().stepAtLeisure();
    }
  }

  private void runPressing() {
    for (int work = 0; work < workPerTurn && !pressing.isEmpty(); ) {
      Waker next = pressing.remove();
      work += next.isDisturbed() ? FULL_STEP_WORK : 1;
      next.step();
    }
  }
}
