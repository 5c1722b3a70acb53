package tessera.server.auth;

/** A token that proves nothing. The message says why, and never quotes the token. */
public final class BadTokenException extends Exception {
  BadTokenException(String message) {
    super(message, null, false, false);
  }
}
