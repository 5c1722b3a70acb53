package tessera.server.auth;

import java.util.List;

/**
 * What a token's bearer may do, and until when.
 *
 * @param read globs of the boards that it may read, in which {@code *} matches anything
 * @param write globs of the boards that it may edit and read
 */
public record Rights(
    String subject, boolean admin, List<String> read, List<String> write, long expiresAtMillis) {

  public static final int MAX_SUBJECT_CHARS = 256;

  public boolean mayWrite(String board) {
    return admin || Globs.anyMatches(write, board);
  }

  public boolean mayRead(String board) {
    return mayWrite(board) || Globs.anyMatches(read, board);
  }

  public boolean hasExpired(long nowMillis) {
    return nowMillis >= expiresAtMillis;
  }
}
