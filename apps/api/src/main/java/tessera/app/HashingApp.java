package tessera.app;

/**
 * An app that can hash a saved state much faster than it can restore it. A server uses this only
 * for its built-in apps.
 */
public interface HashingApp extends App {
  /**
   * Returns the hash that the restored state would have. It need not check the state's rules.
   *
   * @throws BadInputException if the JSON does not have the form of a state
   */
  StateHash hashOf(byte[] stateJson);
}
