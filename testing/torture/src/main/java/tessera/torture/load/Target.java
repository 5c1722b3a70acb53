package tessera.torture.load;

import java.net.URI;
import java.util.Map;

/** A cluster as its clients know it. Safe for any thread. */
public final class Target {
  /**
   * The tokens that one secret has signed.
   *
   * @param admin an admin's token
   * @param planners by subject, tokens that may write every board
   * @param reader a token that may read every board and write none
   */
  public record Tokens(String admin, Map<String, String> planners, String reader) {}

  private final Map<String, URI> urls;
  private final boolean isSample;
  private volatile Tokens tokens;

  public Target(Map<String, URI> urls, Tokens tokens) {
    this(urls, tokens, false);
  }

  public Target(Map<String, URI> urls, Tokens tokens, boolean isSample) {
    this.isSample = isSample;
    this.urls = urls;
    this.tokens = tokens;
  }

  /** Each server's address, by its name. */
  public Map<String, URI> urls() {
    return urls;
  }

  /** Replaces the tokens. Requests use the new ones at once, and open sockets within a second. */
  public void renew(Tokens fresh) {
    tokens = fresh;
  }

  public String admin() {
    return tokens.admin;
  }

  Map<String, String> planners() {
    return tokens.planners;
  }

  /** Whether these are only some servers of a large fleet, to which all boards must be pinned. */
  boolean isSample() {
    return isSample;
  }

  String reader() {
    return tokens.reader;
  }
}
