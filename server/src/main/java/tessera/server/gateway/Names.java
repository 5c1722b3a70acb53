package tessera.server.gateway;

import java.util.regex.Pattern;

/** The form of boards' ids and servers' names: safe in a URL, a file name and a log line. */
public final class Names {
  public static final Pattern PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private Names() {}

  public static boolean isValid(String name) {
    return PATTERN.matcher(name).matches();
  }
}
