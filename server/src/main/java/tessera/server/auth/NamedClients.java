package tessera.server.auth;

/**
 * The rule for the length of a {@code client}. Its first 64 characters are free, and only its
 * user's name may follow them. Edits and presence carry their client to every watcher and into the
 * history, so a page can show the name in place of an identity provider's opaque subject.
 * journal/decisions/names.md has the reasons.
 */
public final class NamedClients {
  private static final int FREE_CHARS = 64;

  /** A longer name is cut, because every edit stores it. */
  private static final int MAX_NAME_CHARS = 34;

  private NamedClients() {}

  /** Returns whether the client states either no name, or the one in its token. */
  public static boolean isTruthful(String client, Rights rights) {
    int nameAt = endOfFirst(FREE_CHARS, client);
    String name = rights.name();
    return nameAt == client.length()
        || client.substring(nameAt).equals(name.substring(0, endOfFirst(MAX_NAME_CHARS, name)));
  }

  private static int endOfFirst(int chars, String text) {
    return text.length() <= chars
        ? text.length()
        : text.offsetByCodePoints(0, Math.min(chars, text.codePointCount(0, text.length())));
  }
}
