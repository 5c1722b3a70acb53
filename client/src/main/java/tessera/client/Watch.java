package tessera.client;

/** A stream of one board's events. */
public interface Watch extends AutoCloseable {
  /** Ends the watch. No event is delivered after the session's thread has processed this call. */
  @Override
  void close();
}
