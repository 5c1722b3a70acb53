package tessera.client;

/**
 * How much of a board's history is kept.
 *
 * @param retainDays for how long an edit is kept, unless the servers run short of room
 * @param oldestSeq the oldest edit that any replica keeps, or the next if none is kept
 * @param oldestStateSeq the oldest state that {@link Session#readAt} can give, or -1 if the server
 *     does not say
 */
public record Retention(int retainDays, long oldestSeq, long oldestStateSeq) {
  public Retention(int retainDays, long oldestSeq) {
    this(retainDays, oldestSeq, -1);
  }
}
