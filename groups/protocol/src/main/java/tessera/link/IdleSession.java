package tessera.link;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.Member;

/**
 * The few hundred bytes that are kept of a link whose session has been idle. Such a link is called
 * <em>dormant</em>. The peer is not told, and either end resumes the session by sending in it.
 *
 * <p>Closing the session would free this memory too. But the next session would need new keys, the
 * streams would restart, and each move to another port would wait for a handshake.
 */
record IdleSession(
    Member peer,
    Address address,
    int version,
    long[] sessionIds,
    long peerCluster,
    SequenceNumbers marks,
    long challenge,
    @Nullable Address learned,
    Set<Member> retired,
    Renewals renewals,
    Silence silence,
    PathWidth width) {

  /** How often each end has taken a new {@link Hello#alias} towards the other. */
  record Renewals(int own, int peers) {
    static final Renewals NONE = new Renewals(0, 0);
  }

  /**
   * The session's sequence numbers. They are kept because no number may be sent or accepted twice.
   */
  record SequenceNumbers(
      long nextNumber,
      long highestArrived,
      long highestPrompted,
      long nextFrame,
      long deliveredBelow) {
    static final SequenceNumbers START = new SequenceNumbers(1, 0, 0, 1, 1);
  }
}
