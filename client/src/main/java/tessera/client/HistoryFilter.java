package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Says which of a board's edits are wanted. They must meet every condition. Immutable. */
public final class HistoryFilter {
  /** All the edits that are kept. */
  public static final HistoryFilter ALL = new HistoryFilter(Map.of());

  /**
   * Some of the edits that pass a filter. It may have none, and yet not be the last.
   *
   * @param next what to give {@link #after} for the next page, if there is one
   */
  public record Page(List<Event.Applied> events, OptionalLong next) {}

  private final Map<String, String> parameters;

  private HistoryFilter(Map<String, String> parameters) {
    this.parameters = parameters;
  }

  public HistoryFilter since(Instant time) {
    return with("since", time.toEpochMilli());
  }

  public HistoryFilter until(Instant time) {
    return with("until", time.toEpochMilli());
  }

  /** The edits that were made with tokens of this subject. */
  public HistoryFilter subject(String subject) {
    return with("subject", subject);
  }

  /** The edits that change a call with this id, or a place with this JSON pointer. */
  public HistoryFilter item(String item) {
    return with("item", item);
  }

  public HistoryFilter after(long seq) {
    return with("after", seq);
  }

  long after() {
    return Long.parseLong(parameters.getOrDefault("after", "0"));
  }

  /** The most edits in a page; 1,000 by default. */
  public HistoryFilter limit(int edits) {
    return with("limit", edits);
  }

  private HistoryFilter with(String name, Object value) {
    var all = new TreeMap<>(parameters);
    all.put(name, URLEncoder.encode(value.toString(), UTF_8));
    return new HistoryFilter(all);
  }

  /** The filter as a URL's query. */
  @Override
  public String toString() {
    return parameters.entrySet().stream()
        .map(it -> it.getKey() + '=' + it.getValue())
        .collect(joining("&"));
  }
}
