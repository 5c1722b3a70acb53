package tessera.api;

import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Says when a client sent a request that changes something without being an edit, so that a late
 * copy can be told from a new request.
 *
 * @param revision the one that the client read before its first attempt, or {@link #UNNAMED}
 * @param unreadMillis for how long the request may have lain in this server's socket
 * @param waitedMillis tells for how long it may have been at this server by now. Any thread may ask
 */
public record Sending(long revision, long unreadMillis, LongSupplier waitedMillis) {
  public static final long UNNAMED = -1;

  /** The sending of a request that this server has just made by itself. */
  public static final Sending NOW = new Sending(UNNAMED, 0, () -> 0);

  /** A client that names no revision is taken to await its answer for at least this long. */
  public static final long PROMPT_MILLIS = 250;

  public static final Answer.Refused MAY_BE_LATE =
      new Answer.Refused(
          Answer.Refused.Reason.CATCHING_UP,
          "this request has waited, and might undo a later one; send it again if you still mean it",
          100);

  /**
   * Chooses the revision that the change names. If the client has named none, the present one will
   * do, unless the settings were set while the request waited: its client may have moved on.
   */
  public void choose(
      CatalogAnswer.Revision present, LongConsumer chosen, Consumer<Answer> refused) {
    if (revision != UNNAMED) {
      chosen.accept(revision);
    } else if (waitedMillis.getAsLong() > Math.max(PROMPT_MILLIS, present.ageMillis())) {
      refused.accept(MAY_BE_LATE);
    } else {
      chosen.accept(present.number());
    }
  }

  /** A client cannot be blamed for a revision that its server has chosen. */
  public Answer blaming(Answer answer) {
    return revision == UNNAMED && answer.equals(Revisions.EXPIRED)
        ? new Answer.Unknown("too much has changed meanwhile to tell the outcome: ask again")
        : answer;
  }
}
