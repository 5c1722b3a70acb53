package tessera.client;

import java.util.concurrent.atomic.LongAdder;

/** Counts the connections and retries that a client's sessions have made since it was created. */
public final class Counters {
  final LongAdder connections = new LongAdder();
  final LongAdder resends = new LongAdder();
  final LongAdder retries = new LongAdder();

  Counters() {}

  /** Connections that were opened or tried. */
  public long connections() {
    return connections.sum();
  }

  /** Requests that were sent again, after a refusal or a missing answer. */
  public long resends() {
    return resends.sum();
  }

  /** Edits that were retried under a new id, after {@code held} or {@code aborted}. */
  public long retries() {
    return retries.sum();
  }
}
