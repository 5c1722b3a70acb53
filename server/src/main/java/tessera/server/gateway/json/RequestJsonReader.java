package tessera.server.gateway.json;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.EraId;
import tessera.api.EraMark;
import tessera.api.Request;
import tessera.base.MalformedException;

/**
 * Reads clients' JSON into {@link ClientRequest}s in one pass and without a tree. An application's
 * part (operations, {@code init}) is checked for syntax, and otherwise passed on as the text that
 * it is.
 */
public final class RequestJsonReader {
  static final int MAX_DEPTH = 64;

  private final JsonScanner json;
  private ClientRequest message = new ClientRequest();
  private int messageStart;

  private RequestJsonReader(byte[] utf8, int length) {
    json = new JsonScanner(utf8, length);
  }

  /** Reads an HTTP body, which is one object. */
  public static ClientRequest readBody(byte[] utf8) {
    List<ClientRequest> messages = new ArrayList<>();
    new RequestJsonReader(utf8, utf8.length).readAll(false, messages::add);
    messages.forEach(ClientRequest::requireSound);
    return messages.get(0);
  }

  /**
   * Reads a frame, which is an object or an array of them. A syntax error ends it with a message
   * that carries the error. No message refers to the array afterwards.
   */
  public static void readFrame(byte[] utf8, int length, Consumer<ClientRequest> messages) {
    new RequestJsonReader(utf8, length).readAll(true, messages);
  }

  private void readAll(boolean many, Consumer<ClientRequest> messages) {
    try {
      if (many && json.peek() == '[') {
        for (boolean more = json.enter(); more; more = json.hasMore(']')) {
          readMessage();
          messages.accept(message);
          message = new ClientRequest();
        }
        if (expectEnd()) {
          return;
        }
      } else {
        readMessage();
        expectEnd();
      }
    } catch (RequestDeniedException brokenSyntax) {
      message.flaw(brokenSyntax);
    }
    messages.accept(message);
  }

  private boolean expectEnd() {
    boolean atEnd = json.peek() == JsonScanner.END;
    if (!atEnd) {
      flaw("send one JSON value, with nothing after it");
    }
    return atEnd;
  }

  private void readMessage() {
    if (json.peek() != '{') {
      if (json.peek() != JsonScanner.END) {
        skip();
      }
      flaw("a request must be a JSON object");
      return;
    }
    messageStart = json.offset();
    for (boolean more = json.enter(); more; more = json.hasMore('}')) {
      String name = json.commonName();
      long bit = RequestKind.bitOf(name);
      if (bit == 0) {
        skipUnknown(name);
      } else if (json.peek() == 'n' && !name.equals("init")) {
        skip(); // Null means "omitted", but for "init" it is a valid document.
      } else if ((message.givenFields & bit) != 0) {
        skip();
        repeated(name);
      } else {
        message.givenFields |= bit;
        readField(name);
      }
    }
    message.bytes = json.offset() - messageStart;
    if (message.bytes > ClientRequest.MAX_BYTES) {
      message.flaw(RequestDeniedException.tooLarge());
    }
  }

  private void readField(String name) {
    switch (name) {
      case "type" -> message.type = isString(name) ? json.commonString() : null;
      case "ref" -> message.ref = number(name);
      case "token" -> message.token = string(name);
      case "client" -> message.client = string(name);
      case "n" -> message.n = count(name);
      case "at" -> message.at = count(name);
      case "settled" -> message.settled = count(name);
      case "follows" -> message.follows = count(name);
      case "ifSeq" -> message.ifSeq = count(name);
      case "toSeq" -> message.toSeq = count(name);
      case "force" -> message.force = flag(name);
      case "retries" -> message.retries = tries(name);
      case "timeoutMs" -> message.timeoutMillis = count(name);
      case "board" -> message.board = string(name);
      case "atLeast" -> message.atLeast = count(name);
      case "after" -> message.after = count(name);
      case "era" -> {
        if (json.peek() == '{') {
          message.eras = eras();
        } else {
          message.era = era();
        }
      }
      case "sentIn" -> message.sentIn = eraId(name);
      case "limit" -> message.limit = count(name);
      case "seq" -> message.seq = count(name);
      case "asOf" -> message.asOf = count(name);
      case "since" -> message.since = count(name);
      case "until" -> message.until = count(name);
      case "subject" -> message.subject = string(name);
      case "item" -> message.item = string(name);
      case "data" -> message.dataJson = raw();
      case "local" -> message.local = flag(name);
      case "sha256" -> message.sha256 = flag(name);
      case "unsafeVersions" -> message.unsafeVersions = flag(name);
      case "onlyIfSure" -> message.onlyIfSure = flag(name);
      case "setAside" -> message.setAside = flag(name);
      case "confirm" -> message.confirm = flag(name);

      case "app" -> message.app = string(name);
      case "replicas" -> message.replicas = count(name);
      case "retainDays" -> message.retainDays = count(name);
      case "requireAt" -> message.requireAt = flag(name);
      case "affinity" -> message.affinity = string(name);
      case "servers" -> message.servers = strings(name, "an array of names");
      case "init" -> message.initJson = raw();
      case "boards" -> {
        if (json.peek() == '{') {
          message.parts = parts();
        } else {
          message.boards = strings(name, "an object (to edit) or an array of ids (to read)");
        }
      }
      default -> throw new IllegalStateException("no reader for the field " + name);
    }
  }

  private void skipUnknown(String name) {
    skip();
    if (message.unknownField == null && !RequestKind.isClientsOwn(name)) {
      message.unknownField = name;
    }
  }

  private List<Request.Part> parts() {
    List<Request.Part> parts = new ArrayList<>(1);
    for (boolean more = json.enter(); more; more = json.hasMore('}')) {
      String board = json.name();
      boolean isArray = json.peek() == '[';
      collect(parts, new Request.Part(board, raw()));
      if (!isArray) {
        flaw("the operations for " + RequestDeniedException.quote(board) + " must be an array");
      }
    }
    return parts.size() == 1 ? List.of(parts.get(0)) : parts;
  }

  private Map<String, EraMark> eras() {
    Map<String, EraMark> eras = new HashMap<>();
    for (boolean more = json.enter(); more; more = json.hasMore('}')) {
      String board = json.name();
      EraMark mark = era();
      if (mark != null
          && json.offset() - messageStart <= ClientRequest.MAX_BYTES
          && eras.put(board, mark) != null) {
        repeated("era." + board);
      }
    }
    return eras;
  }

  private @Nullable EraMark era() {
    String text = string("era");
    try {
      return text == null ? null : EraMark.parse(text);
    } catch (MalformedException e) {
      flaw(ClientRequest.ERA_ADVICE);
      return null;
    }
  }

  private @Nullable EraId eraId(String name) {
    String text = string(name);
    try {
      return text == null ? null : EraId.parse(text);
    } catch (MalformedException e) {
      flaw("\"" + name + "\" must be an \"era\" that a server has given, or \"0\"");
      return null;
    }
  }

  private List<ClientRequest.Try> tries(String name) {
    String kind = "an array of objects with \"client\" and \"n\"";
    List<ClientRequest.Try> tries = new ArrayList<>();
    if (expect(json.peek() == '[', name, kind)) {
      for (boolean more = json.enter(); more; more = json.hasMore(']')) {
        if (expect(json.peek() == '{', name, kind)) {
          collect(tries, oneTry());
        }
      }
    }
    return tries;
  }

  private ClientRequest.Try oneTry() {
    String client = null;
    long n = ClientRequest.ABSENT;
    for (boolean more = json.enter(); more; more = json.hasMore('}')) {
      String name = json.name();
      if (name.equals("client") ? client != null : name.equals("n") && n != ClientRequest.ABSENT) {
        repeated("retries." + name);
      }
      switch (name) {
        case "client" -> client = string(name);
        case "n" -> n = count(name);
        default -> skipUnknown(RequestKind.isClientsOwn(name) ? name : "retries." + name);
      }
    }
    return new ClientRequest.Try(client == null ? "" : client, n);
  }

  /**
   * Stops collecting once the request is too large. A frame full of tiny items would take twenty
   * times its size in memory, only to be refused.
   */
  private <T> void collect(List<T> items, T item) {
    if (json.offset() - messageStart <= ClientRequest.MAX_BYTES) {
      items.add(item);
    }
  }

  private @Nullable String string(String name) {
    return isString(name) ? json.string() : null;
  }

  private boolean isString(String name) {
    return expect(json.peek() == '"', name, "a string");
  }

  private @Nullable String number(String name) {
    return expect(json.isAtNumber(), name, "a number") ? json.number() : null;
  }

  private boolean flag(String name) {
    int first = json.peek();
    if (expect(first == 't' || first == 'f', name, "true or false")) {
      skip();
    }
    return first == 't';
  }

  private long count(String name) {
    String kind = "a whole number, 0 or more";
    long count = expect(json.isAtNumber(), name, kind) ? json.count() : ClientRequest.ABSENT;
    if (count < 0) {
      mistyped(name, kind);
    }
    return count;
  }

  private List<String> strings(String name, String kind) {
    List<String> strings = new ArrayList<>();
    if (expect(json.peek() == '[', name, kind)) {
      for (boolean more = json.enter(); more; more = json.hasMore(']')) {
        if (expect(json.peek() == '"', name, kind)) {
          collect(strings, json.string());
        }
      }
    }
    return strings;
  }

  private boolean expect(boolean holds, String name, String kind) {
    if (!holds) {
      skip();
      mistyped(name, kind);
    }
    return holds;
  }

  private byte[] raw() {
    json.peek();
    int start = json.offset();
    skip();
    return json.compactSince(start);
  }

  private void skip() {
    json.skipValue(MAX_DEPTH, new TooDeep(message));
  }

  /**
   * This is not a lambda, because those are slow to create. See journal/experiments/collector.md.
   */
  private record TooDeep(ClientRequest message) implements Runnable {
    @Override
    public void run() {
      message.flaw(
          RequestDeniedException.malformed(
              "the JSON is nested too deeply: at most " + MAX_DEPTH + " levels"));
    }
  }

  private void mistyped(String name, String kind) {
    flaw("\"" + name + "\" must be " + kind);
  }

  /** Whichever of the two values were taken, the other would be dropped in silence. */
  private void repeated(String name) {
    flaw(RequestDeniedException.quote(name) + " is given twice");
  }

  private void flaw(String advice) {
    message.flaw(RequestDeniedException.malformed(advice));
  }
}
