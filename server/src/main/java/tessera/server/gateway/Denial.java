package tessera.server.gateway;

import tessera.api.Answer;
import tessera.api.StallDetector;

/** A request that the gateway turns down by itself. The message says what to change. */
final class Denial extends RuntimeException {
  private final transient Answer answer;

  Denial(Answer.Invalid.Reason reason, String message) {
    this(new Answer.Invalid(reason, message), message);
  }

  private Denial(Answer answer, String message) {
    super(message, null, false, false);
    this.answer = answer;
  }

  /** For a request that may be sound, but that this server can't judge yet. */
  static Denial forNow(String message) {
    return new Denial(Desk.refusal(Answer.Refused.Reason.CATCHING_UP, message).answer(), message);
  }

  static Denial malformed(String message) {
    return new Denial(Answer.Invalid.Reason.MALFORMED, message);
  }

  static Denial unauthorized(String message) {
    return new Denial(Answer.Invalid.Reason.UNAUTHORIZED, message);
  }

  static Denial stalled() {
    return new Denial(StallDetector.REFUSAL, StallDetector.REFUSAL.message());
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
    return answer;
  }
}
