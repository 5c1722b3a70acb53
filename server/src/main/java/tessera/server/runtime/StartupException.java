package tessera.server.runtime;

/** An error that the operator must fix. Its message is the one line that the command prints. */
public final class StartupException extends RuntimeException {
  public StartupException(String message) {
    super(message);
  }
}
