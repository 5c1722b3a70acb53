package tessera.server.gateway;

import tessera.api.Answer;

/** A request that the gateway turns down by itself. The message says what to change. */
final class Denial extends RuntimeException {
  private final Answer.Invalid.Reason reason;

  Denial(Answer.Invalid.Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  static Denial malformed(String message) {
    return new Denial(Answer.Invalid.Reason.MALFORMED, message);
  }

  static Denial unauthorized(String message) {
    return new Denial(Answer.Invalid.Reason.UNAUTHORIZED, message);
  }

  static Denial tooLarge() {
    return new Denial(
        Answer.Invalid.Reason.TOO_LARGE,
        "a request is at most 256 KiB; split it into smaller ones");
  }

  /** Quotes a client's own words back to it, but not at any length. */
  static String quote(String text) {
    return '"' + (text.length() <= 80 ? text : text.substring(0, 80) + "...") + '"';
  }

  Answer answer() {
    return new Answer.Invalid(reason, String.valueOf(getMessage()));
  }
}
