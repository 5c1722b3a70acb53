package tessera.server.auth;

/** Thrown when a token cannot be verified. The message says why, and never quotes the token. */
public final class BadTokenException extends Exception {
  /** What is wrong with the token. */
  public enum Kind {
    INVALID,
    REVOKED,
    /** The token may be valid, but this server cannot verify it yet. */
    UNVERIFIED
  }

  private final Kind kind;

  BadTokenException(String message) {
    this(message, Kind.INVALID);
  }

  BadTokenException(String message, Kind kind) {
    super(message, null, false, false);
    this.kind = kind;
  }

  static BadTokenException forNow(String message) {
    return new BadTokenException(message, Kind.UNVERIFIED);
  }

  public Kind kind() {
    return kind;
  }

  /** Returns whether the failure is transient. */
  public boolean mayPass() {
    return kind == Kind.UNVERIFIED;
  }
}
