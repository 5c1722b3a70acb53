package tessera.torture.check;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.torture.plan.Plan;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Fault;
import tessera.torture.record.Entry.Stage;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.RecordFolder;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the record of an imaginary cluster. By default the record is valid; a test adds a
 * violation, or changes the JSON that the methods return. Each board is on s1, s2 and s3, and is
 * watched on each of them.
 */
final class SyntheticRecord {
  static final List<String> SERVERS = List.of("s1", "s2", "s3", "s4");
  static final List<String> ROSTER = SERVERS.subList(0, 3);
  static final long CLOCK_MS = 1_799_000_000_000L;
  static final String SETTINGS =
      "{'app':'berth-plan','replicas':3,'servers':['s1','s2','s3'],'init':{'berths':['B1'],'cranes':[]}}";

  /** One board's past, and its file. Watch number {@code i} is on the roster's {@code i}th. */
  final class Board {
    final String id;
    final List<Entry> entries = new ArrayList<>();
    final List<Plan> states = new ArrayList<>(List.of(Plan.parse(json(SETTINGS).path("init"))));
    final List<ObjectNode> history = new ArrayList<>();
    long view = 1;
    boolean deleted;

    Board(String id) {
      this.id = id;
      put();
      entries.add(new Entry.Roster(ROSTER, now));
      for (int watch = 0; watch < ROSTER.size(); watch++) {
        entries.add(new Entry.Watch(watch, ROSTER.get(watch), true, 0, now));
        entries.add(
            new Entry.WatchAnswer(watch, exchange(ROSTER.get(watch), 0, json("{'status':'ok'}"))));
      }
      boards.put(id, this);
    }

    void put() {
      entries.add(new Entry.Creation(json(SETTINGS), exchange("s1", 201, json("{}"))));
    }

    int seq() {
      return history.size();
    }

    ObjectNode shown(int seq) {
      long viewThen = seq == seq() ? view : Json.number(history.get(seq), "view");
      var shown = json("{'pending':[]}").put("board", id).put("seq", seq).put("view", viewThen);
      return shown
          .put("hash", "h" + states.get(seq).digest())
          .set("state", states.get(seq).toJson());
    }

    ObjectNode read(String server, int seq, long atLeast) {
      var shown = shown(seq);
      entries.add(new Entry.Read(atLeast, exchange(server, 200, shown)));
      return shown;
    }

    ObjectNode read(String server) {
      return read(server, seq(), Json.ABSENT);
    }

    void listAsPending(ObjectNode shown, JsonNode edit) {
      var hold = json("{'subject':'ines','client':'k'}").put("n", Json.number(edit, "n"));
      shown.putArray("pending").add(hold.set("ops", edit.path("boards").path(id)));
    }

    ObjectNode tell(int watch, ObjectNode event) {
      entries.add(new Entry.Event(watch, ++now, event));
      return event;
    }

    /** Gives each watcher's own copy of the event. */
    List<ObjectNode> tellAll(ObjectNode event) {
      return List.of(
          tell(0, event.deepCopy()), tell(1, event.deepCopy()), tell(2, event.deepCopy()));
    }

    List<ObjectNode> install(String members) {
      return tellAll(
          json("{'type':'view','members':%s}".formatted(members))
              .put("view", ++view)
              .put("seq", seq()));
    }

    /** Applies this board's part of an edit, valid or not. */
    List<ObjectNode> apply(JsonNode edit) {
      var ops = edit.path("boards").path(id);
      var state = states.get(seq()).apply(ops, seq() + 1).plan();
      states.add(state);
      var event =
          json("{'type':'edit','subject':'ines','client':'k'}").put("n", Json.number(edit, "n"));
      event
          .put("seq", seq() + 1)
          .put("view", view)
          .put("hash", "h" + state.digest())
          .set("ops", ops.deepCopy());
      event.set(
          "with",
          Json.array(
              edit.path("boards").propertyNames().stream().filter(b -> !b.equals(id)).toList()));
      history.add(event);
      return tellAll(event);
    }

    void page(int after, int limit, List<ObjectNode> events) {
      var answer = Json.object();
      answer.putArray("events").addAll(events);
      entries.add(new Entry.History(after, limit, exchange("s4", 200, answer)));
    }

    void gone(int after) {
      entries.add(new Entry.History(after, 1, exchange("s4", 410, Json.object())));
    }

    ObjectNode report(String server) {
      var report = shown(seq()).put("status", "member").put("pending", 0);
      report.set("members", Json.array(ROSTER));
      entries.add(new Entry.Replica(server, ++now, report));
      return report;
    }
  }

  long now = Time.SECOND;
  final List<Entry> run = new ArrayList<>();
  private final Map<String, Board> boards = new TreeMap<>();
  final Board north = new Board("north");
  final Board south = new Board("south");
  final Board east = new Board("east");
  private long lastN;
  private boolean ended;

  static ObjectNode json(String withSingleQuotes) {
    return (ObjectNode) Json.parse(withSingleQuotes.replace('\'', '"'));
  }

  Exchange exchange(String server, int http, JsonNode answer) {
    now += 2 * Time.MILLISECOND;
    return new Exchange(server, now - Time.MILLISECOND, now, http, answer);
  }

  /** A new edit that does the same on each board. It is not sent yet. */
  ObjectNode draft(String op, Board... where) {
    var edit = json("{'client':'k'}").put("n", ++lastN).put("at", CLOCK_MS);
    var parts = edit.putObject("boards");
    for (var board : where) {
      parts.putArray(board.id).add(json(op));
    }
    return edit;
  }

  /** Returns a new edit that books an unused hour, and so is valid. */
  ObjectNode booking(Board... where) {
    return draft(book("c" + (lastN + 1), lastN + 1), where);
  }

  static String book(String id, long hour) {
    return "{'op':'book','call':{'id':'%s','berth':'B1','start':%d,'end':%d}}"
        .formatted(id, hour, hour + 1);
  }

  /** Records an attempt during which {@code meanwhile} happens. */
  ObjectNode send(String server, ObjectNode edit, Runnable meanwhile, ObjectNode answer) {
    long sent = ++now;
    meanwhile.run();
    var attempt =
        new Entry.Attempt(
            "ines",
            edit,
            CLOCK_MS,
            Json.number(edit, "settled"),
            new Exchange(server, sent, ++now, 0, answer));
    boardsOf(edit).forEach(board -> board.entries.add(attempt));
    return answer;
  }

  ObjectNode send(String server, ObjectNode edit, ObjectNode answer) {
    return send(server, edit, () -> {}, answer);
  }

  /** Sends, applies and confirms an edit, and gives the answer. */
  ObjectNode confirm(String server, ObjectNode edit) {
    var answer = json("{'status':'confirmed'}");
    var seqs = answer.putObject("seqs");
    boardsOf(edit).forEach(board -> seqs.put(board.id, board.seq() + 1));
    return send(server, edit, () -> boardsOf(edit).forEach(board -> board.apply(edit)), answer);
  }

  /** A copy ends as unknown so long after its client had the outcome elsewhere, and settled it. */
  void overtakeDuringADrain(long wait) {
    var edit = booking(north);
    Runnable overtake =
        () -> {
          confirm("s2", edit);
          edit.put("settled", lastN);
          now += wait;
        };
    fault(Fault.DRAIN, List.of("s4"), () -> send("s1", edit, overtake, answer("unknown", "")));
  }

  /** Kills a server and starts it again, before the cluster has been seen whole. */
  void restartUnseen(String server) {
    run.add(new Fault(Fault.KILL, ++now, ++now, List.of(server), List.of()));
  }

  static ObjectNode answer(String status, String reason) {
    return json("{'message':'…','retryAfterMs':10}").put("status", status).put("reason", reason);
  }

  static ObjectNode rejection(String reason, Board board, int seq) {
    return answer("rejected", reason).put("board", board.id).put("seq", seq);
  }

  void cut(int northSeq, int southSeq) {
    var answer = Json.object();
    answer
        .putObject("boards")
        .set("north", north.shown(northSeq))
        .set("south", south.shown(southSeq));
    var cut = new Entry.Cut(List.of("north", "south"), exchange("s4", 200, answer));
    north.entries.add(cut);
    south.entries.add(cut);
  }

  /** A backup that holds north and south at these {@code seq}s, and east as it is. */
  ObjectNode backUp(int northSeq, int southSeq) {
    long from = ++now;
    run.add(new Entry.Backup(from, ++now));
    var shown = north.shown(northSeq);
    north.entries.add(new Entry.Restored(from, exchange("s1", 200, shown)));
    south.entries.add(new Entry.Restored(from, exchange("s1", 200, south.shown(southSeq))));
    east.entries.add(new Entry.Restored(from, exchange("s1", 200, east.shown(east.seq()))));
    return shown;
  }

  void fault(String kind, List<String> affected, Runnable meanwhile) {
    run.add(new Entry.Mark(Stage.WHOLE, ++now));
    long from = ++now;
    meanwhile.run();
    var rest = SERVERS.stream().filter(server -> !affected.contains(server)).toList();
    run.add(
        new Fault(
            kind,
            from,
            ++now,
            affected,
            kind.equals(Fault.PARTITION) ? List.of(affected, rest) : List.of()));
  }

  /** The fleet comes to rest with north on these servers, and the other boards where they began. */
  void rest(List<String> roster, String... away) {
    var atRest = new TreeMap<String, Entry.RosterAtRest>();
    boards.forEach(
        (id, b) -> atRest.put(id, new Entry.RosterAtRest(b == north ? roster : ROSTER, b.view)));
    run.add(new Entry.Rest(++now, atRest, List.of(away)));
  }

  void command(String verb, String subject, int replicas) {
    run.add(new Entry.Command(verb, subject, replicas, exchange("s1", 200, json("{}"))));
  }

  /** Deletes a board, and tells these watches. */
  void delete(Board board, int... told) {
    command(Entry.Command.DELETE, board.id, 0);
    for (int watch : told) {
      board.tell(watch, json("{'type':'ended'}"));
    }
    board.deleted = true;
  }

  /** Asks for the status, which finds every board waiting for these servers, if for any. */
  void status(List<String> dead, List<String> restarted, String... awaited) {
    var answer = json("{'troubles':[]}").set("silent", Json.array(dead));
    for (String id : awaited.length == 0 ? List.<String>of() : boards.keySet()) {
      var trouble = json("{'problem':'no_majority'}").put("board", id);
      answer
          .withArrayProperty("troubles")
          .add(trouble.set("waitingFor", Json.array(List.of(awaited))));
    }
    run.add(new Entry.Status(dead, restarted, exchange("s4", 200, answer)));
  }

  void vouch(boolean trialApplies, Runnable before, Runnable after) {
    var trial = exchange("s1", 200, Json.object().put("applied", trialApplies));
    before.run();
    var confirmed = exchange("s1", 200, json("{'applied':true}"));
    after.run();
    run.add(new Entry.Vouch(north.id, trial, confirmed, ++now));
  }

  /** What s4 says when it is back from its removal, and whom s1 then lists. */
  void removed(int ready, String replicas, String listed) {
    run.add(
        new Entry.Removed(
            exchange("s4", ready, json("{}")),
            exchange("s4", 200, json("{'replicas':%s}".formatted(replicas))),
            exchange("s1", 200, json("{'servers':[{'name':'%s'}]}".formatted(listed)))));
  }

  /** Heals, and reads everything back. */
  void end() {
    if (ended) {
      return;
    }
    ended = true;
    run.add(new Entry.Mark(Stage.HEALED, ++now));
    for (var board : boards.values()) {
      if (board.deleted) {
        continue;
      }
      confirm("s1", booking(board));
      SERVERS.forEach(board::read);
      board.install("['s1','s2','s3']");
      ROSTER.forEach(board::report);
    }
    run.add(new Entry.Mark(Stage.FINISHED, now + Time.SECOND));
  }

  RecordFolder write(Path path) {
    end();
    var folder = new RecordFolder(path);
    try (var recorder = new Recorder(folder, 0, SERVERS)) {
      run.forEach(recorder::write);
      boards.forEach((id, board) -> board.entries.forEach(entry -> recorder.write(id, entry)));
    }
    return folder;
  }

  private List<Board> boardsOf(JsonNode edit) {
    return edit.path("boards").propertyNames().stream().map(boards::get).toList();
  }
}
