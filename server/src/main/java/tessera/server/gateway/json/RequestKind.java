package tessera.server.gateway.json;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields and URL parameters that each kind of request takes. Any other is refused, since a
 * request that is carried out without one of its conditions does what its sender did not ask for.
 * Names that begin with {@code x-} are the client's own, and are ignored.
 */
public enum RequestKind {
  PLAIN("", ""),
  EDIT("client n at settled follows retries sentIn era ifSeq boards", ""),
  READ("", "atLeast era sha256 seq asOf format"),
  DIFF("from to", ""),
  PREVIEW("board to undo copy apply", ""),
  REVERT("client n at settled retries sentIn era toSeq ifSeq force", ""),
  CUT("boards sha256", "sha256"),
  HISTORY("", "after era limit since until subject item"),
  CREATE("app replicas affinity servers init retainDays", ""),
  RETAIN("retainDays requireAt", "revision"),
  RESIZE("replicas", "revision"),
  DELETE("", "purge revision"),
  LABEL("", "revision"),
  ORDER("", "revision"),
  LIST("", "match label deleted after limit"),
  CHANGES("boards part cursor start waitMs", ""),
  SEARCH("", "vessel field match"),
  CHECK_STOP("servers", ""),
  VOUCH("servers board confirm", ""),
  ACCEPT_LOSS("servers board unsafeVersions onlyIfSure confirm", ""),
  ADOPT("servers setAside confirm", ""),
  INIT("", "restore restored clock"),
  ARCHIVAL("", "copies bases cluster server"),
  AUDIT("", "from cluster server"),
  EDIT_TIMES("", "minutes cluster server"),
  POLICY("", "usage"),
  RELAY("", "path"),
  READINESS("", "for"),
  REPLICAS("", "cluster server"),
  SAMPLE("", "at cluster server"),

  SOCKET_PLAIN("type ref", ""),
  SOCKET_HELLO("type ref token", ""),
  SOCKET_EDIT("type ref " + String.join(" ", EDIT.fields), ""),
  SOCKET_READ("type ref board atLeast era sha256 seq asOf", ""),
  SOCKET_HISTORY("type ref board " + String.join(" ", HISTORY.parameters), ""),
  SOCKET_WATCH("type ref board after era local", ""),
  SOCKET_PRESENCE("type ref board client data", ""),
  SOCKET_BOARD("type ref board", "");

  public static final int MAX_LARGE_BYTES = 16 << 20;

  /** Every request may have this, as a field or as a parameter. */
  private static final String TIMEOUT = "timeoutMs";

  /** A bit for each field of any kind, so that an edit's fields are checked without allocation. */
  private static final Map<String, Long> BITS = new HashMap<>();

  private static final long[] ALLOWED = new long[values().length];

  static {
    for (RequestKind kind : values()) {
      // The reader of a ClientRequest must not take the fields of a route's own body for its own.
      for (String field : kind.hasOwnBody() ? List.of(TIMEOUT) : kind.fields) {
        // The CommonWords are then found without comparing their letters.
        BITS.putIfAbsent(field.intern(), 1L << BITS.size());
        ALLOWED[kind.ordinal()] |= bitOf(field);
      }
    }
  }

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> fields;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> parameters;

  RequestKind(String fields, String parameters) {
    this.fields = withTimeout(fields);
    this.parameters = withTimeout(parameters);
  }

  private static List<String> withTimeout(String names) {
    return Stream.of((names + " " + TIMEOUT).strip().split(" ", -1)).distinct().toList();
  }

  /** Returns the kind of a WebSocket's message, or null if there is none of that type. */
  public static @Nullable RequestKind ofMessage(String type) {
    return switch (type) {
      case "edit" -> SOCKET_EDIT;
      case "hello" -> SOCKET_HELLO;
      case "ping", "cluster" -> SOCKET_PLAIN;
      case "read" -> SOCKET_READ;
      case "history" -> SOCKET_HISTORY;
      case "watch" -> SOCKET_WATCH;
      case "presence" -> SOCKET_PRESENCE;
      case "retention", "unwatch" -> SOCKET_BOARD;
      default -> null;
    };
  }

  /** Returns 0 for a field that no kind of request has. */
  static long bitOf(String field) {
    return BITS.getOrDefault(field, 0L);
  }

  static boolean isClientsOwn(String name) {
    return name.startsWith("x-");
  }

  public List<String> fields() {
    return fields;
  }

  public List<String> parameters() {
    return parameters;
  }

  /** Returns whether a request of this kind makes no sense without a JSON body. */
  public boolean needsBody() {
    return fields.size() > 1;
  }

  /** Returns whether its route reads the body by itself, since that is no {@link ClientRequest}. */
  public boolean hasOwnBody() {
    return this == ARCHIVAL || this == LABEL || this == DIFF || this == PREVIEW || this == CHANGES;
  }

  /** Returns the size of the largest body that it takes. */
  public int maxBytes() {
    return this == DIFF || this == PREVIEW || this == CHANGES
        ? MAX_LARGE_BYTES
        : ClientRequest.MAX_BYTES;
  }

  /** Checks the fields of a body that the route {@link #hasOwnBody reads by itself}. */
  public void requireKnownFields(Collection<String> given) {
    for (String name : given) {
      if (!fields.contains(name) && !isClientsOwn(name)) {
        throw RequestDeniedException.unknown("field", name, fields);
      }
    }
  }

  public void requireKnownFields(ClientRequest message) {
    if (message.unknownField != null) {
      throw RequestDeniedException.unknown("field", message.unknownField, fields);
    }
    long misplaced = message.givenFields & ~ALLOWED[ordinal()];
    if (misplaced != 0) {
      String name =
          BITS.keySet().stream()
              .filter(field -> bitOf(field) == Long.lowestOneBit(misplaced))
              .findAny()
              .orElseThrow();
      throw RequestDeniedException.unknown("field", name, fields);
    }
  }

  public void requireKnownParameters(Collection<String> given) {
    for (String name : given) {
      if (!parameters.contains(name) && !isClientsOwn(name)) {
        throw RequestDeniedException.unknown("parameter", name, parameters);
      }
    }
  }
}
