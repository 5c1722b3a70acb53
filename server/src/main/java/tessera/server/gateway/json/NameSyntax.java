package tessera.server.gateway.json;

import java.util.regex.Pattern;

/** The form of boards' ids and servers' names: safe in a URL, a file name and a log line. */
public final class NameSyntax {
  public static final Pattern PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private static final int MAX_CHARS = 64;

  private NameSyntax() {}

  /** As {@link #PATTERN} says, which would be too slow for every edit. */
  public static boolean isValid(String name) {
    for (int i = 0; i < name.length(); i++) {
      char c = name.charAt(i);
      boolean alphanumeric = c < 0x80 && Character.isLetterOrDigit(c);
      if (!alphanumeric && (i == 0 || (c != '.' && c != '_' && c != '-'))) {
        return false;
      }
    }
    return !name.isEmpty() && name.length() <= MAX_CHARS;
  }
}
