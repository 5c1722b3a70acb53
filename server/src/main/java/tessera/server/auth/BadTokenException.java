package tessera.server.auth;

/** A token that proves nothing. The message says why, and never quotes the token. */
public final class BadTokenException extends Exception {
  private final boolean mayPass;

  BadTokenException(String message) {
    this(message, false);
  }

  private BadTokenException(String message, boolean mayPass) {
    super(message, null, false, false);
    this.mayPass = mayPass;
  }

  static BadTokenException forNow(String message) {
    return new BadTokenException(message, true);
  }

  /** Whether the token may well be good, and this server just can't tell yet. */
  public boolean mayPass() {
    return mayPass;
  }
}
