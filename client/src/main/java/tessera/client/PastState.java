package tessera.client;

/**
 * A board as it was at some {@code seq}.
 *
 * @param time that of the edit which led to it, in Unix milliseconds, or 0 if none is known
 * @param state its JSON
 */
public record PastState(String board, String app, long seq, String hash, long time, String state) {}
