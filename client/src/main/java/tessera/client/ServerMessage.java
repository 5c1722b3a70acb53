package tessera.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.core.JsonToken;

/** A parsed answer or event from a server. Absent fields keep their defaults. */
final class ServerMessage {
  String type = "";
  long ref;
  String status = "ok";
  String reason = "";
  String message = "";
  long retryAfterMillis;
  String sooner = "";
  boolean isSlow;
  boolean isBusy;
  long timeMillis;
  boolean isTimeUncertain;
  long expiresAtMillis;
  boolean knowsFollows;
  boolean isBeforeLoss;
  Map<String, Long> seqs = Map.of();

  /** The {@code n} of the earlier try that a confirmation names, or 0. */
  long appliedN;

  String board = "";
  String app = "";
  long seq;
  String era = "";
  String hash = "";
  String sha256 = "";
  long view;
  String subject = "";
  String client = "";
  long n;
  String ops = "";
  String state = "";
  String pending = "[]";
  List<String> with = List.of();
  List<String> members = List.of();

  long retainDays;
  long oldestSeq;
  long oldestStateSeq = -1;

  long nextSeq = -1;
  long fromSeq;
  List<String> steps = List.of();

  Map<String, String> labels = Map.of();
  boolean isDeleted;
  long bytes;
  String nextBoard = "";
  String cursor = "";
  long behind;
  List<String> unavailable = List.of();
  String call = "";
  boolean isSettled;
  boolean isTruncated;

  long revision;
  List<String> features = List.of();

  String name = "";
  String url = "";

  /** The events of a history, the servers of a cluster, or the boards of a cut or a placement. */
  List<ServerMessage> parts = List.of();

  /** Builds a local substitute for an answer that no server gave. */
  static ServerMessage local(String status, String reason, String message) {
    var answer = new ServerMessage();
    answer.status = status;
    answer.reason = reason;
    answer.message = message;
    return answer;
  }

  /** Reads one message, or an array of them. */
  static void parse(String json, Consumer<ServerMessage> each) {
    JsonInput.read(
        JsonInput.OF_SERVER,
        json,
        in -> {
          if (in.isAt(JsonToken.START_ARRAY)) {
            in.forEachItem(() -> each.accept(object(in)));
          } else {
            each.accept(object(in));
          }
        });
  }

  Event.Snapshot toSnapshot() {
    return new Event.Snapshot(board, seq, hash, view, state, pending, app, labels, era);
  }

  Event.Applied toApplied() {
    return new Event.Applied(
        board, seq, hash, view, subject, client, n, ops, with, timeMillis, isTimeUncertain);
  }

  private static ServerMessage object(JsonInput in) {
    var message = new ServerMessage();
    in.forEachMember(
        field -> {
          // A null is an absent field, except that a JSON document can be one.
          if (!in.isAt(JsonToken.VALUE_NULL) || field.equals("state")) {
            message.read(field, in);
          }
        });
    return message;
  }

  private void read(String field, JsonInput in) {
    switch (field) {
      case "type" -> type = in.string();
      case "ref" -> ref = in.integer();
      case "status" -> status = in.string();
      case "reason" -> reason = in.string();
      case "message" -> message = in.string();
      case "retryAfterMs" -> retryAfterMillis = in.integer();
      case "try" -> sooner = in.string();
      case "slow" -> isSlow = in.verbatim().equals("true");
      case "busy" -> isBusy = in.verbatim().equals("true");
      case "time" -> timeMillis = in.integer();
      case "timeUncertain" -> isTimeUncertain = in.flag();
      case "expiresAt" -> expiresAtMillis = in.integer();
      case "seqs" -> seqs = fill(new LinkedHashMap<>(), in, JsonInput::integer);
      case "appliedAs" -> appliedN = object(in).n;
      case "beforeLoss" -> isBeforeLoss = in.flag();
      case "follows" -> knowsFollows = in.flag();
      case "board" -> board = in.string();
      case "seq" -> seq = in.integer();
      case "era" -> era = eraIn(in.string());
      case "hash" -> hash = in.string();
      case "sha256" -> sha256 = in.string();
      case "view" -> view = in.integer();
      case "subject" -> subject = in.string();
      case "client" -> client = in.string();
      case "n" -> n = in.integer();
      case "ops" -> ops = in.verbatim();
      case "state" -> state = in.verbatim();
      case "pending" -> pending = in.verbatim();
      case "with" -> with = strings(in);
      case "members" -> members = strings(in);
      case "retainDays" -> retainDays = in.integer();
      case "oldestSeq" -> oldestSeq = in.integer();
      case "oldestStateSeq" -> oldestStateSeq = in.integer();
      case "next" -> readNext(in);
      case "fromSeq" -> fromSeq = in.integer();
      case "steps" -> steps = in.list(JsonInput::verbatim);
      case "app" -> app = in.string();
      case "labels" -> labels = fill(new TreeMap<>(), in, JsonInput::string);
      case "deleted" -> isDeleted = in.flag();
      case "bytes" -> bytes = in.integer();
      case "cursor" -> cursor = in.string();
      case "behind" -> behind = in.integer();
      case "unavailable" -> unavailable = strings(in);
      case "call" -> call = in.verbatim();
      case "settled" -> isSettled = in.flag();
      case "truncated" -> isTruncated = in.flag();
      case "revision" -> revision = in.integer();
      case "features" -> features = strings(in);
      case "name" -> name = in.string();
      case "url" -> url = in.string();
      case "events", "servers", "matches" -> parts = objects(in);
      case "boards" -> parts = in.isAt(JsonToken.START_ARRAY) ? objects(in) : boards(in);
      default -> in.skip();
    }
  }

  private static <T> Map<String, T> fill(
      Map<String, T> map, JsonInput in, Function<JsonInput, T> value) {
    in.forEachMember(name -> map.put(name, value.apply(in)));
    return Collections.unmodifiableMap(map);
  }

  /** An era is sent back without escaping. */
  private static String eraIn(String text) {
    return Json.ERA.matcher(text).matches() ? text : "";
  }

  private static List<ServerMessage> objects(JsonInput in) {
    return in.list(ServerMessage::object);
  }

  /** A cut gives each board's snapshot, and a placement its roster. */
  private static List<ServerMessage> boards(JsonInput in) {
    var boards = new ArrayList<ServerMessage>();
    in.forEachMember(
        id -> {
          ServerMessage board;
          if (in.isAt(JsonToken.START_OBJECT)) {
            board = object(in);
          } else {
            board = new ServerMessage();
            board.members = strings(in);
          }
          board.board = id;
          boards.add(board);
        });
    return boards;
  }

  /** A history goes on after a number, and a list of boards after a name. */
  private void readNext(JsonInput in) {
    if (in.isAt(JsonToken.VALUE_STRING)) {
      nextBoard = in.string();
    } else {
      nextSeq = in.integer();
    }
  }

  private static List<String> strings(JsonInput in) {
    return in.list(JsonInput::string);
  }
}
