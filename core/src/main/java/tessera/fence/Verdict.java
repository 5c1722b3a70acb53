package tessera.fence;

import tessera.api.Standing;
import tessera.base.ClusterId;

/**
 * What a server does about a server of another directory.
 *
 * <p>A directory that works outranks one that does not, so one stray server never stops a working
 * fleet. Otherwise a descendant outranks its ancestor, which the operator has given up. Only a
 * directory that outranks the other serves: if both could serve while neither works, their boards
 * would both confirm edits, since boards need no directory.
 *
 * <p>No rank takes confirmed edits out of service. If the outranked side has {@link OwnEdits},
 * neither serves until the operator has chosen.
 */
enum Verdict {
  SERVE,
  FENCE,
  /** The server is fenced, and joins the other directory if that changes no board. */
  FENCE_AND_ASK_TO_JOIN;

  static Verdict of(ClusterId own, boolean works, Standing other) {
    boolean outranks = works != other.works() ? works : own.descendsFrom(other.cluster());
    if (outranks && !other.contests()) {
      return SERVE;
    }
    return other.works() && !works && other.cluster().descendsFrom(own)
        ? FENCE_AND_ASK_TO_JOIN
        : FENCE;
  }

  boolean fences() {
    return this != SERVE;
  }
}
