package tessera.api;

import org.jspecify.annotations.Nullable;

/**
 * What one client says of itself on a board, such as where its cursor is.
 *
 * @param dataJson null if it has left
 */
@SuppressWarnings("ArrayRecordComponent")
public record Presence(String board, String subject, String client, byte @Nullable [] dataJson) {
  public static final int MAX_DATA_BYTES = 1_024;

  /** One connection's place on a board. */
  public interface Participant {
    /** Passes it on to the board's other seats, on every server, or drops it. */
    void announce(Presence presence);

    /** Tells the others, if it had announced anything. Nothing is heard afterwards. */
    void leave();
  }

  /** The same client, gone. */
  public Presence left() {
    return new Presence(board, subject, client, null);
  }
}
