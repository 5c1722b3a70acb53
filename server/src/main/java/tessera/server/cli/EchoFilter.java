package tessera.server.cli;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Drops a line that another thread has just logged. Every lane notices a failed peer or a full disk
 * for itself, and the operator needs to be told once. Only the log's background thread calls it.
 */
final class EchoFilter extends Filter<ILoggingEvent> {
  private static final long ECHO_MILLIS = 1_000;
  private static final int MAX_REMEMBERED = 256;

  private record Origin(String thread, long millis) {}

  private final Map<String, Origin> oldestFirst = new LinkedHashMap<>();

  @Override
  public FilterReply decide(ILoggingEvent event) {
    String line = event.getFormattedMessage();
    Origin last = oldestFirst.get(line);
    if (last != null
        && !last.thread().equals(event.getThreadName())
        && Math.abs(event.getTimeStamp() - last.millis()) < ECHO_MILLIS) {
      return FilterReply.DENY;
    }
    oldestFirst.remove(line);
    oldestFirst.put(line, new Origin(event.getThreadName(), event.getTimeStamp()));
    if (oldestFirst.size() > MAX_REMEMBERED) {
      oldestFirst.remove(oldestFirst.keySet().iterator().next());
    }
    return FilterReply.NEUTRAL;
  }
}
