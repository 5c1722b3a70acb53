package tessera.client;

/** The failure of a request other than an edit. */
public final class TesseraException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String reason;

  TesseraException(String reason, String message) {
    super(reason + ": " + message);
    this.reason = reason;
  }

  /** As in {@link Outcome.Failed}; also {@code gone} for history, {@code conflict} for a board. */
  public String reason() {
    return reason;
  }
}
