package tessera.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Anything that a server says: an answer or an event. Fields that it lacks stay empty. */
final class Message {
  String type = "";
  long ref;
  String status = "ok";
  String reason = "";
  String message = "";
  long retryAfterMillis;
  String sooner = "";
  long timeMillis;
  Map<String, Long> seqs = Map.of();

  String board = "";
  long seq;
  String hash = "";
  long view;
  String subject = "";
  String client = "";
  long n;
  String ops = "";
  String state = "";
  String pending = "[]";
  List<String> with = List.of();
  List<String> members = List.of();

  String name = "";
  String url = "";

  /** The events of a history, the servers of a cluster, or the boards of a cut or a placement. */
  List<Message> parts = List.of();

  /** Stands in for the answer that a server did not give. */
  static Message local(String status, String reason, String message) {
    var answer = new Message();
    answer.status = status;
    answer.reason = reason;
    answer.message = message;
    return answer;
  }

  /** Reads one message, or an array of them. */
  static void parse(String json, Consumer<Message> each) {
    try (JsonParser in = Json.parser(json)) {
      if (in.nextToken() == JsonToken.START_ARRAY) {
        objects(in, json).forEach(each);
      } else {
        each.accept(object(in, json));
      }
    }
  }

  Event.Snapshot toSnapshot() {
    return new Event.Snapshot(board, seq, hash, view, state, pending);
  }

  Event.Applied toApplied() {
    return new Event.Applied(board, seq, hash, view, subject, client, n, ops, with);
  }

  private static Message object(JsonParser in, String json) {
    var message = new Message();
    for (String field = in.nextName(); field != null; field = in.nextName()) {
      if (in.nextToken() != JsonToken.VALUE_NULL) {
        message.read(field, in, json);
      }
    }
    return message;
  }

  private void read(String field, JsonParser in, String json) {
    switch (field) {
      case "type" -> type = in.getString();
      case "ref" -> ref = in.getLongValue();
      case "status" -> status = in.getString();
      case "reason" -> reason = in.getString();
      case "message" -> message = in.getString();
      case "retryAfterMs" -> retryAfterMillis = in.getLongValue();
      case "try" -> sooner = in.getString();
      case "time" -> timeMillis = in.getLongValue();
      case "seqs" -> seqs = numbers(in);
      case "board" -> board = in.getString();
      case "seq" -> seq = in.getLongValue();
      case "hash" -> hash = in.getString();
      case "view" -> view = in.getLongValue();
      case "subject" -> subject = in.getString();
      case "client" -> client = in.getString();
      case "n" -> n = in.getLongValue();
      case "ops" -> ops = verbatim(in, json);
      case "state" -> state = verbatim(in, json);
      case "pending" -> pending = verbatim(in, json);
      case "with" -> with = strings(in);
      case "members" -> members = strings(in);
      case "name" -> name = in.getString();
      case "url" -> url = in.getString();
      case "events", "servers" -> parts = objects(in, json);
      case "boards" -> parts = boards(in, json);
      default -> in.skipChildren();
    }
  }

  private static List<Message> objects(JsonParser in, String json) {
    var objects = new ArrayList<Message>();
    while (in.nextToken() == JsonToken.START_OBJECT) {
      objects.add(object(in, json));
    }
    return objects;
  }

  /** A cut gives each board's snapshot, and a placement its roster. */
  private static List<Message> boards(JsonParser in, String json) {
    var boards = new ArrayList<Message>();
    for (String id = in.nextName(); id != null; id = in.nextName()) {
      Message board;
      if (in.nextToken() == JsonToken.START_OBJECT) {
        board = object(in, json);
      } else {
        board = new Message();
        board.members = strings(in);
      }
      board.board = id;
      boards.add(board);
    }
    return boards;
  }

  private static Map<String, Long> numbers(JsonParser in) {
    var numbers = new LinkedHashMap<String, Long>(4);
    for (String key = in.nextName(); key != null; key = in.nextName()) {
      numbers.put(key, in.nextLongValue(0));
    }
    return Collections.unmodifiableMap(numbers);
  }

  private static List<String> strings(JsonParser in) {
    var strings = new ArrayList<String>();
    while (in.nextToken() == JsonToken.VALUE_STRING) {
      strings.add(in.getString());
    }
    return List.copyOf(strings);
  }

  private static String verbatim(JsonParser in, String json) {
    if (!in.currentToken().isStructStart()) {
      return in.currentToken() == JsonToken.VALUE_STRING
          ? Json.quoted(in.getString())
          : in.getString();
    }
    int start = (int) in.currentTokenLocation().getCharOffset();
    int end = (int) in.skipChildren().currentLocation().getCharOffset();
    return json.substring(start, end);
  }
}
