package tessera.link;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.Member;

/**
 * All that is kept of a link whose session has been idle: a few hundred bytes. The peer is not
 * told, and either end takes the session up again by sending in it.
 *
 * <p>Closing the session would leave nothing. But its successor would need other keys, the streams
 * would start afresh, and each move to another port would wait for a handshake.
 */
record IdleSession(
    Member peer,
    Address address,
    int version,
    long[] sessionIds,
    long peerCluster,
    Marks marks,
    long challenge,
    @Nullable Address learned,
    List<Member> retired) {

  /** How far the session had come. No number may be sent, or accepted, a second time. */
  record Marks(
      long nextNumber,
      long highestArrived,
      long highestPrompted,
      long nextFrame,
      long deliveredBelow) {
    static final Marks START = new Marks(1, 0, 0, 1, 1);
  }
}
