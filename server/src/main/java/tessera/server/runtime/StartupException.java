package tessera.server.runtime;

/** Something that the operator must put right. The message is the one line that they will see. */
public final class StartupException extends RuntimeException {
  public StartupException(String message) {
    super(message);
  }
}
