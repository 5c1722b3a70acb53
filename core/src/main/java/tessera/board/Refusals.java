package tessera.board;

import tessera.api.Answer;
import tessera.api.Answer.Refused;
import tessera.group.Group;

/** The ways in which a replica says "not here, not now". */
final class Refusals {
  private static final int SOON_MILLIS = 20;
  private static final int LATER_MILLIS = 100;

  private Refusals() {}

  /** For a replica that is stalled, or else lacks what was asked for. */
  static Answer unfit(Group group) {
    return switch (group.status()) {
      case STALLED -> noMajority(group);
      case DIVERGED -> catchingUp("differs from its peers, and is being mended", LATER_MILLIS);
      case CATCHING_UP -> catchingUp("is catching up with its group", LATER_MILLIS);
      case MEMBER, CHANGING_VIEW -> catchingUp("has not come that far yet", SOON_MILLIS);
    };
  }

  static Answer noMajority(Group group) {
    return new Refused(Refused.Reason.NO_MAJORITY, whyStalled(group), LATER_MILLIS);
  }

  static String whyStalled(Group group) {
    var missing = group.waitingFor();
    return "this server is out of touch with a majority of the board's replicas"
        + (missing.isEmpty() ? "" : "; it is waiting for " + missing);
  }

  static Answer overloaded(String why) {
    return new Refused(Refused.Reason.OVERLOADED, why, LATER_MILLIS);
  }

  static Answer closed() {
    return catchingUp("has been dissolved", SOON_MILLIS);
  }

  private static Answer catchingUp(String predicate, int retryAfterMillis) {
    return new Refused(Refused.Reason.CATCHING_UP, "this replica " + predicate, retryAfterMillis);
  }
}
