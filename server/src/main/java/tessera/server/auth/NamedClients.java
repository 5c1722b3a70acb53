package tessera.server.auth;

/**
 * The rule for a {@code client} that ends with its user's name, as in {@code 9f2c;name=Ines}. Edits
 * and presence carry their client to every watcher and into the history, so a page can show the
 * name in place of an identity provider's opaque subject. journal/names.md has the reasons.
 */
public final class NamedClients {
  private static final String MARK = ";name=";

  /** A longer name is cut, so that the client has room for 24 random characters. */
  private static final int MAX_NAME_CHARS = 34;

  private NamedClients() {}

  /** Returns whether the client states either no name, or the one in its token. */
  public static boolean isTruthful(String client, Rights rights) {
    int mark = client.indexOf(MARK);
    if (mark < 0) {
      return true;
    }
    String name = rights.name();
    int chars = Math.min(MAX_NAME_CHARS, name.codePointCount(0, name.length()));
    String expected = name.substring(0, name.offsetByCodePoints(0, chars));
    return chars > 0 && client.substring(mark + MARK.length()).equals(expected);
  }
}
