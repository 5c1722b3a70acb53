package tessera.client;

/**
 * How much of a board's history is kept.
 *
 * @param retainDays for how long an edit is kept, unless the servers run short of room
 * @param oldestSeq the oldest edit that the answering replica keeps, or the next if it keeps none
 */
public record Retention(int retainDays, long oldestSeq) {}
