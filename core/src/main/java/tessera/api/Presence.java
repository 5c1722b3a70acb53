package tessera.api;

import org.jspecify.annotations.Nullable;

/**
 * A client's transient state on a board, such as the position of its cursor.
 *
 * @param dataJson null if the client has left
 */
@SuppressWarnings("ArrayRecordComponent")
public record Presence(String board, String subject, String client, byte @Nullable [] dataJson) {
  public static final int MAX_DATA_BYTES = 1_024;

  /** One connection's participation in a board's presence. */
  public interface Participant {
    /** Sends the update to the board's other participants on every server. It may be dropped. */
    void announce(Presence presence);

    /**
     * Tells the others that this participant has left, if it ever announced anything. Its listener
     * is not called afterwards.
     */
    void leave();
  }

  /** Returns the update which says that this client has left. */
  public Presence left() {
    return new Presence(board, subject, client, null);
  }
}
