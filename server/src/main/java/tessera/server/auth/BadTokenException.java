package tessera.server.auth;

/** Thrown when a token cannot be verified. The message says why, and never quotes the token. */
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

  /**
   * Returns whether the failure is transient: the token may be valid, but this server cannot verify
   * it yet.
   */
  public boolean mayPass() {
    return mayPass;
  }
}
