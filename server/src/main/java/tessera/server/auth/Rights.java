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

  public boolean mayWrite(String board) {
    return admin || anyMatches(write, board);
  }

  public boolean mayRead(String board) {
    return mayWrite(board) || anyMatches(read, board);
  }

  public boolean hasExpired(long nowMillis) {
    return nowMillis >= expiresAtMillis;
  }

  private static boolean anyMatches(List<String> globs, String board) {
    for (String glob : globs) {
      if (matches(glob, board)) {
        return true;
      }
    }
    return false;
  }

  /** Backs up only to the latest star, so no glob takes exponential time as a regex could. */
  private static boolean matches(String glob, String text) {
    int inGlob = 0;
    int inText = 0;
    int afterStar = -1;
    int starEnd = 0;
    while (inText < text.length()) {
      if (glob.startsWith("*", inGlob)) {
        afterStar = ++inGlob;
        starEnd = inText;
      } else if (inGlob < glob.length() && glob.charAt(inGlob) == text.charAt(inText)) {
        inGlob++;
        inText++;
      } else if (afterStar >= 0) {
        inGlob = afterStar;
        inText = ++starEnd;
      } else {
        return false;
      }
    }
    while (glob.startsWith("*", inGlob)) {
      inGlob++;
    }
    return inGlob == glob.length();
  }
}
