package tessera.server.gateway.json;

import java.util.List;
import tessera.api.Answer;
import tessera.api.StallDetector;

/**
 * Thrown when the gateway refuses a request without asking the service. The message says what to
 * change.
 */
public final class RequestDeniedException extends RuntimeException {
  /** The gateway advises this pause in the refusals that it makes itself. */
  public static final int RETRY_AFTER_MILLIS = 100;

  private final transient Answer answer;

  public RequestDeniedException(Answer.Invalid.Reason reason, String message) {
    this(new Answer.Invalid(reason, message), message);
  }

  private RequestDeniedException(Answer answer, String message) {
    super(message, null, false, false);
    this.answer = answer;
  }

  /** For a request that may be valid, but that this server cannot check yet. */
  public static RequestDeniedException forNow(String message) {
    return new RequestDeniedException(
        new Answer.Refused(Answer.Refused.Reason.CATCHING_UP, message, RETRY_AFTER_MILLIS),
        message);
  }

  public static RequestDeniedException malformed(String message) {
    return new RequestDeniedException(Answer.Invalid.Reason.MALFORMED, message);
  }

  static RequestDeniedException unknown(String what, String name, List<String> known) {
    return new RequestDeniedException(
        Answer.Invalid.Reason.UNKNOWN_FIELD,
        "this request has no %s %s; it takes %s, and names that begin with x-"
            .formatted(what, quote(name), String.join(", ", known)));
  }

  public static RequestDeniedException unauthorized(String message) {
    return new RequestDeniedException(Answer.Invalid.Reason.UNAUTHORIZED, message);
  }

  public static RequestDeniedException stalled() {
    return new RequestDeniedException(StallDetector.REFUSAL, StallDetector.REFUSAL.message());
  }

  public static RequestDeniedException tooLarge(int maxBytes) {
    return maxBytes == ClientRequest.MAX_BYTES
        ? tooLarge()
        : new RequestDeniedException(
            Answer.Invalid.Reason.TOO_LARGE,
            "this request is at most " + (maxBytes >> 20) + " MiB");
  }

  public static RequestDeniedException tooLarge() {
    return new RequestDeniedException(
        Answer.Invalid.Reason.TOO_LARGE,
        "a request is at most 256 KiB; split it into smaller ones");
  }

  /** Quotes a client's input for an error message, truncating it if it is long. */
  public static String quote(String text) {
    return '"' + (text.length() <= 80 ? text : text.substring(0, 80) + "...") + '"';
  }

  public Answer answer() {
    return answer;
  }
}
