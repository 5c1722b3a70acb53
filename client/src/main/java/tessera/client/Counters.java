package tessera.client;

import java.util.concurrent.atomic.LongAdder;

/** What a client's sessions have done out of sight, since it was made. */
public final class Counters {
  final LongAdder connections = new LongAdder();
  final LongAdder resends = new LongAdder();
  final LongAdder retries = new LongAdder();

  Counters() {}

  /** Connections that were opened or tried. */
  public long connections() {
    return connections.sum();
  }

  /** Requests that were sent again, after a refusal or for want of an answer. */
  public long resends() {
    return resends.sum();
  }

  /** Edits that were tried again under a new name, after {@code held} or {@code aborted}. */
  public long retries() {
    return retries.sum();
  }
}
