package tessera.server.gateway.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.server.gateway.json.ClientRequest.ABSENT;
import static tessera.server.gateway.json.RequestDeniedException.malformed;
import static tessera.server.gateway.json.RequestDeniedException.quote;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.EraId;
import tessera.api.PastRequest;
import tessera.api.Presence;
import tessera.api.Request;
import tessera.api.StallDetector;
import tessera.base.ServerId;
import tessera.server.auth.BadTokenException;
import tessera.server.auth.NamedClients;
import tessera.server.auth.Rights;
import tessera.server.auth.Tokens;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.gateway.json.NameSyntax;
import tessera.server.gateway.json.RequestDeniedException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Validates and authorizes the {@link ClientRequest}s of one token's bearer, and converts them to
 * {@link Request}s or throws a {@link RequestDeniedException}. HTTP and WebSocket both use it, so
 * their checks cannot differ.
 */
public record RequestValidator(Rights rights) {
  /** What {@link #timeoutMillis} gives for a request that names no timeout. */
  static final long USUAL_MILLIS = timeoutMillis(new ClientRequest());

  private static final int MAX_BOARDS = 8;
  private static final int MAX_AFFINITY_CHARS = 256;
  private static final long MAX_AHEAD_MILLIS = 60_000;
  private static final int MAX_CONDITION_CHARS = 4_096;
  private static final int MIN_REPLICAS = 3;
  private static final int MAX_REPLICAS = 9;
  private static final int DEFAULT_HISTORY_EVENTS = 1_000;
  private static final int MAX_HISTORY_EVENTS = 100_000;
  private static final long DEFAULT_TIMEOUT_MILLIS = 5_000;
  private static final long MAX_TIMEOUT_MILLIS = 300_000;

  /** An earlier try may end in a name that its user has since changed. */
  private static final int MAX_NAMED_CLIENT_CHARS = 98;

  private static final JsonMapper SORTER =
      JsonMapper.builder()
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  public static RequestValidator of(Tokens tokens, String token) {
    try {
      return new RequestValidator(tokens.verify(token, System.currentTimeMillis()));
    } catch (BadTokenException e) {
      String why = String.valueOf(e.getMessage());
      throw switch (e.kind()) {
        case INVALID -> RequestDeniedException.unauthorized(why);
        case REVOKED -> new RequestDeniedException(Answer.Invalid.Reason.REVOKED, why);
        case UNVERIFIED -> RequestDeniedException.forNow(why);
      };
    }
  }

  /**
   * Returns how long the service may take. Some of the client's timeout is reserved for the return
   * trip.
   */
  public static long timeoutMillis(ClientRequest message) {
    long asked = message.timeoutMillis == ABSENT ? DEFAULT_TIMEOUT_MILLIS : message.timeoutMillis;
    require(asked > 0, "\"timeoutMs\" must be 1 or more");
    long granted = Math.min(asked, MAX_TIMEOUT_MILLIS);
    return granted - Math.min(granted, DEFAULT_TIMEOUT_MILLIS) / 20;
  }

  public Request.Edit edit(ClientRequest message, long nowMillis, StallDetector.Stamper stamper) {
    String client = message.client;
    if (client == null || !isClient(client)) {
      throw malformed("an edit needs \"client\", a random string of 1 to 64 characters");
    }
    require(message.n >= 1, "an edit needs \"n\", which counts the client's edits from 1");
    if (message.at > nowMillis + MAX_AHEAD_MILLIS) {
      throw malformed(
          "\"at\" is over a minute ahead of the server's clock, which reads "
              + nowMillis
              + " in Unix milliseconds");
    }
    List<Request.Part> parts = message.parts;
    require(
        !parts.isEmpty() && parts.size() <= MAX_BOARDS,
        "an edit needs \"boards\", an object that gives 1 to 8 boards an array of operations each");
    for (int i = 0; i < parts.size(); i++) {
      String board = boardId(parts.get(i).board());
      for (int earlier = 0; earlier < i; earlier++) {
        require(!parts.get(earlier).board().equals(board), "\"boards\" must name each board once");
      }
      if (!rights.mayWrite(board)) {
        throw forbidden("edit " + board, "--write");
      }
    }
    if (message.follows != ABSENT) {
      require(
          message.follows >= 1 && message.follows != message.n,
          "\"follows\" must be the \"n\" of another edit of this client");
      require(parts.size() == 1, "only an edit of one board may have \"follows\"");
    }
    long atMillis =
        message.at == ABSENT
            ? stamper
                .stamp(System.nanoTime(), nowMillis)
                .orElseThrow(RequestDeniedException::stalled)
            : message.at;
    return new Request.Edit(
        rights.subject(),
        client,
        message.n,
        atMillis,
        Math.max(0, message.settled),
        guardedParts(message),
        Math.max(0, message.follows),
        message.retries.isEmpty() ? List.of() : retries(message, client),
        message.at == ABSENT,
        message.at == ABSENT,
        message.sentIn);
  }

  private static List<Request.Part> guardedParts(ClientRequest message) {
    List<Request.Part> parts = message.parts;
    if (message.ifSeq != ABSENT) {
      require(parts.size() == 1, "only an edit of one board may have \"ifSeq\"");
      parts = List.of(parts.get(0).onlyAt(message.ifSeq));
    }
    if (message.era != null) {
      require(parts.size() == 1, "for several boards, \"era\" must be an object of their eras");
      return List.of(parts.get(0).seenAt(message.era));
    } else if (message.eras.isEmpty()) {
      return parts;
    }
    var marked = parts.stream().map(part -> part.seenAt(message.eras.get(part.board()))).toList();
    require(
        marked.stream().filter(part -> part.seen() != null).count() == message.eras.size(),
        "\"era\" may name only the edit's boards");
    return marked;
  }

  /** Returns the era of a request's {@code atLeast} or {@code after}. */
  public static @Nullable EraId eraOf(ClientRequest message) {
    require(message.eras.isEmpty(), ClientRequest.ERA_ADVICE);
    return message.era == null ? null : message.era.era();
  }

  private List<EditId> retries(ClientRequest message, String client) {
    require(
        message.parts.size() == 1 && message.retries.size() <= Request.Edit.MAX_RETRIES,
        "only an edit of one board may have \"retries\", and at most 16");
    for (ClientRequest.Try earlier : message.retries) {
      int chars = earlier.client().codePointCount(0, earlier.client().length());
      require(
          chars >= 1 && chars <= MAX_NAMED_CLIENT_CHARS && earlier.n() >= 1,
          "each of \"retries\" needs the \"client\" and \"n\" of an edit");
    }
    List<EditId> names =
        message.retries.stream()
            .map(it -> new EditId(rights.subject(), it.client(), it.n()))
            .toList();
    require(
        !names.contains(new EditId(rights.subject(), client, message.n)),
        "an edit cannot be among its own \"retries\"");
    return names;
  }

  public Request read(ClientRequest message) {
    String board = readable(message.board);
    if (message.seq == ABSENT && message.asOf == ABSENT) {
      return new Request.Read(board, optional(message.atLeast), eraOf(message));
    }
    require(
        message.atLeast == ABSENT && eraOf(message) == null,
        "a read of the past takes neither \"atLeast\" nor \"era\"");
    return stateOf(board, message.seq, message.asOf);
  }

  /** Returns the request for a board's state at a {@code seq}, at a time, or else at present. */
  public PastRequest stateOf(@Nullable String id, long seq, long asOf) {
    String board = readable(id);
    require(seq == ABSENT || asOf == ABSENT, "give either \"seq\" or \"asOf\"");
    requireMillis("asOf", asOf);
    if (seq != ABSENT) {
      return new PastRequest.AtSeq(board, seq);
    }
    return asOf != ABSENT ? new PastRequest.AsOf(board, asOf) : new PastRequest.Present(board);
  }

  /** {@code POST /v1/reads}. */
  public Request.ReadCut cut(ClientRequest message) {
    List<String> boards = message.boards;
    require(
        !boards.isEmpty() && boards.size() <= MAX_BOARDS,
        "a read needs \"boards\", an array of 1 to 8 ids");
    boards.forEach(this::readable);
    return new Request.ReadCut(boards.stream().distinct().toList());
  }

  public Request history(ClientRequest message) {
    String board = readable(message.board);
    require(message.limit != 0, "\"limit\" must be 1 or more");
    long limit = message.limit == ABSENT ? DEFAULT_HISTORY_EVENTS : message.limit;
    int count = (int) Math.min(limit, MAX_HISTORY_EVENTS);
    if (message.since == ABSENT
        && message.until == ABSENT
        && message.subject == null
        && message.item == null) {
      return new Request.History(board, Math.max(0, message.after), count, eraOf(message));
    }
    requireMillis("since", message.since);
    requireMillis("until", message.until);
    return new PastRequest.Filter(
        board,
        message.after,
        count,
        message.since,
        message.until,
        condition("subject", message.subject),
        condition("item", message.item),
        false,
        eraOf(message));
  }

  /** A plan's own times are seconds. As milliseconds, one of those would be in January 1970. */
  private static void requireMillis(String name, long time) {
    if (time >= 1_000_000_000L && time < 10_000_000_000L) {
      throw malformed(
          "\"%s\" is in Unix milliseconds, and %d looks like seconds; add 000"
              .formatted(name, time));
    }
  }

  private static String condition(String name, @Nullable String text) {
    require(
        text == null || (!text.isEmpty() && isText(text, MAX_CONDITION_CHARS)),
        "\"" + name + "\" takes 1 to " + MAX_CONDITION_CHARS + " characters");
    return text == null ? "" : text;
  }

  public PastRequest.Reach retention(ClientRequest message) {
    return new PastRequest.Reach(readable(message.board));
  }

  /** Validates a change of a board's retention. The caller checks the right to make it. */
  public static Request.Retention retain(ClientRequest message) {
    if (message.requireAt != null) {
      require(message.retainDays == ABSENT, "set \"retainDays\" and \"requireAt\" one at a time");
      return Request.Retention.requiringAt(boardId(message.board), message.requireAt);
    }
    require(
        message.retainDays >= 1 && message.retainDays <= Request.Retention.MAX_DAYS,
        "\"retainDays\" must be 1 to " + Request.Retention.MAX_DAYS);
    return new Request.Retention(boardId(message.board), (int) message.retainDays);
  }

  /** Validates a presence update. Any client that may watch a board may announce presence on it. */
  public Presence presence(ClientRequest message) {
    String board = readable(message.board);
    String client = message.client;
    if (client == null || !isClient(client)) {
      throw malformed("presence needs \"client\", a random string of 1 to 64 characters");
    }
    if (message.dataJson != null && message.dataJson.length > Presence.MAX_DATA_BYTES) {
      throw new RequestDeniedException(
          Answer.Invalid.Reason.TOO_LARGE, "presence takes up to 1 KiB of \"data\"");
    }
    return new Presence(board, rights.subject(), client, message.dataJson);
  }

  public Request.CreateBoard create(ClientRequest message) {
    requireCreateRight(message.board);
    String board = boardId(message.board);
    String app = message.app;
    if (app == null || !NameSyntax.isValid(app)) {
      throw malformed("a board needs \"app\", such as \"berth-plan\"");
    }
    List<String> servers = message.servers;
    long replicas =
        message.replicas != ABSENT
            ? message.replicas
            : servers.isEmpty() ? MIN_REPLICAS : servers.size();
    require(replicas >= MIN_REPLICAS && replicas <= MAX_REPLICAS, "\"replicas\" must be 3 to 9");
    require(
        servers.isEmpty()
            || (servers.size() == replicas
                && servers.stream().filter(NameSyntax::isValid).distinct().count() == replicas),
        "\"servers\" must name as many different servers as there are \"replicas\"");
    String affinity = message.affinity == null ? "" : message.affinity;
    require(isText(affinity, MAX_AFFINITY_CHARS), "\"affinity\" takes up to 256 characters");
    return new Request.CreateBoard(
        board,
        app,
        (int) replicas,
        affinity,
        servers.stream().map(ServerId::new).toList(),
        message.initJson == null ? "{}".getBytes(UTF_8) : withSortedKeys(message.initJson));
  }

  public String readable(@Nullable String id) {
    String board = boardId(id);
    if (!rights.mayRead(board)) {
      throw forbidden("read " + board, "--read");
    }
    return board;
  }

  public String writable(@Nullable String id) {
    String board = boardId(id);
    if (!rights.mayWrite(board)) {
      throw forbidden("change " + board, "--write");
    }
    return board;
  }

  public String manageable(@Nullable String id) {
    if (!rights.mayManage(String.valueOf(id))) {
      throw forbidden("delete that board or bring it back", "--manage or --admin");
    }
    return boardId(id);
  }

  public void requireCreateRight(@Nullable String board) {
    if (!rights.mayCreate(String.valueOf(board))) {
      throw forbidden("make that board", "--create or --admin");
    }
  }

  public void requireAdmin(String action) {
    if (!rights.admin()) {
      throw forbidden(action, "--admin");
    }
  }

  public void requireMetricsRight() {
    if (!rights.mayReadMetrics()) {
      throw forbidden("read metrics", "--metrics or --admin");
    }
  }

  public void requireBackupRight() {
    if (!rights.mayBackUp()) {
      throw forbidden("back up the cluster", "--backup or --admin");
    }
  }

  public static OptionalLong optional(long number) {
    return number == ABSENT ? OptionalLong.empty() : OptionalLong.of(number);
  }

  public static String boardId(@Nullable String id) {
    if (id == null) {
      throw malformed("this request needs \"board\", a board's id");
    }
    if (!NameSyntax.isValid(id)) {
      throw malformed(quote(id) + " is not a board's id; ids match " + NameSyntax.PATTERN);
    }
    return id;
  }

  /**
   * A lone surrogate has no UTF-8 encoding, so two client names that differed only there would
   * collide.
   */
  private static boolean isText(String text, int maxChars) {
    int chars = 0;
    for (int i = 0; i < text.length(); chars++) {
      int codePoint = text.codePointAt(i);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return false;
      }
      i += Character.charCount(codePoint);
    }
    return chars <= maxChars;
  }

  private static byte[] withSortedKeys(byte[] json) {
    try {
      return SORTER.writeValueAsBytes(SORTER.readValue(json, Object.class));
    } catch (JacksonException | NumberFormatException e) {
      throw malformed(
          "\"init\" has a name twice in one object, or a number or a string that cannot be represented");
    }
  }

  private boolean isClient(String client) {
    return !client.isEmpty()
        && isText(client, client.length())
        && NamedClients.isTruthful(client, rights);
  }

  private RequestDeniedException forbidden(String action, String flag) {
    return new RequestDeniedException(
        Answer.Invalid.Reason.FORBIDDEN,
        "%s's token may not %s; that takes one made with %s"
            .formatted(rights.subject(), action, flag));
  }

  private static void require(boolean holds, String advice) {
    if (!holds) {
      throw malformed(advice);
    }
  }
}
