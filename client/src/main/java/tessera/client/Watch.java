package tessera.client;

/** A stream of one board's events. */
public interface Watch extends AutoCloseable {
  /** Once this has reached the session's thread, no event follows. */
  @Override
  void close();
}
