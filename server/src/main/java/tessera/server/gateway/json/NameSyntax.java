package tessera.server.gateway.json;

import java.util.regex.Pattern;

/**
 * The syntax of board ids and server names, which makes them safe in a URL, a file name and a log
 * line.
 */
public final class NameSyntax {
  public static final Pattern PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private static final int MAX_CHARS = 64;

  private NameSyntax() {}

  /**
   * Checks what {@link #PATTERN} describes. The regex itself would be too slow to run for every
   * edit.
   */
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
