package tessera.api;

import java.util.List;
import java.util.function.Predicate;

/** Matches glob patterns, in which {@code *} matches anything and no other character is special. */
public final class Globs {
  /** In a glob, only a star matches a star. */
  private static final String ANY_ENDING = "*";

  private Globs() {}

  /**
   * Returns whether a right with these globs covers the board. The rights to a {@link
   * RecoveredName} are those to its original, whatever its own name matches. If that name has only
   * the beginning of the original's, a glob must match every possible ending.
   */
  public static boolean cover(List<String> globs, String board) {
    return cover(text -> anyMatches(globs, text), board);
  }

  static boolean cover(Predicate<String> anyMatches, String board) {
    return RecoveredName.mayMatch(board)
        ? RecoveredName.originalsOf(board, ANY_ENDING).stream().allMatch(anyMatches)
        : anyMatches.test(board);
  }

  /** Returns what all texts that the glob matches begin with. */
  public static String prefixOf(String glob) {
    int star = glob.indexOf('*');
    return star < 0 ? glob : glob.substring(0, star);
  }

  public static boolean anyMatches(List<String> globs, String text) {
    for (String glob : globs) {
      if (matches(glob, text)) {
        return true;
      }
    }
    return false;
  }

  /** Backtracks only to the latest star, so no glob takes exponential time as a regex could. */
  public static boolean matches(String glob, String text) {
    int inGlob = 0;
    int inText = 0;
    int afterStar = -1;
    int starEnd = 0;
    while (inText < text.length()) {
      if (glob.startsWith("*", inGlob)) {
        afterStar = ++inGlob;
        if (afterStar == glob.length()) {
          return true;
        }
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
