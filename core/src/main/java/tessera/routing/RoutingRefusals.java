package tessera.routing;

import tessera.api.Answer;

/** Creates refusals, each with a retry delay that suits its reason. */
public final class RoutingRefusals {
  private RoutingRefusals() {}

  public static Answer.Refused noMajority(String message) {
    return new Answer.Refused(Answer.Refused.Reason.NO_MAJORITY, message, 100);
  }

  public static Answer.Refused catchingUp(String message) {
    return new Answer.Refused(Answer.Refused.Reason.CATCHING_UP, message, 100);
  }

  public static Answer.Refused overloaded(String message) {
    return new Answer.Refused(Answer.Refused.Reason.OVERLOADED, message, 50);
  }

  public static Answer historyInDoubt() {
    return noMajority("a server that may keep that history has not answered");
  }
}
