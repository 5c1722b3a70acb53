package tessera.torture.check;

import static tessera.torture.check.Promise.AT_LEAST;
import static tessera.torture.check.Promise.HISTORY;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.torture.check.Observation.Kind;
import tessera.torture.plan.Ops;
import tessera.torture.record.Entry;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Time;
import tools.jackson.databind.JsonNode;

/**
 * A summary of one board's record file, built while it is read. Rules that need only a single line
 * are applied here.
 */
final class BoardRecord {
  /** A multi-board edit that some answer listed as pending. */
  record Hold(EditName name, long opsDigest) {}

  /** An edit that a read or a snapshot listed as pending. */
  record Listed(EditName name, Observation where) {}

  /** A page of history that was served. */
  record Page(String server, long sent, long after, boolean isEmpty) {
    @Override
    public String toString() {
      return "[history after %d via %s, asked at %s]".formatted(after, server, Time.show(sent));
    }
  }

  /** The {@code seq} of each board in one answer to {@code POST /v1/reads}. */
  record Cut(String server, long sent, Map<String, Long> seqs) {}

  final String id;

  final RunContext run;
  final Findings findings;
  final FoundingRules founding;
  final Order order;
  final ViewRules views;
  final WatchRules watches;
  final Map<EditName, SentEdit> edits = new LinkedHashMap<>();
  final List<Observation> observations = new ArrayList<>();
  final List<Cut> cuts = new ArrayList<>();
  final Map<Hold, String> holds = new LinkedHashMap<>();
  final List<Listed> listed = new ArrayList<>();
  final List<Page> pages = new ArrayList<>();
  final Map<String, Entry.Replica> lastReports = new HashMap<>();

  /** The reads of restored clusters, by the start time of the backup. */
  final Map<Long, Exchange> restored = new HashMap<>();

  private final AnswerRules answers;

  BoardRecord(String id, RunContext run) {
    this.id = id;
    this.run = run;
    findings = new Findings(id);
    founding = new FoundingRules(findings);
    order = new Order(findings);
    views = new ViewRules(findings);
    watches = new WatchRules(findings);
    answers = new AnswerRules(run, findings);
  }

  void add(Entry entry) {
    if (entry instanceof Entry.Event event) {
      onEvent(event);
    } else if (entry instanceof Entry.Attempt attempt) {
      answers.onAttempt(attempt);
      edits
          .computeIfAbsent(
              EditName.of(attempt.subject(), attempt.edit()),
              n -> new SentEdit(n, id, attempt.edit()))
          .add(id, attempt);
    } else if (entry instanceof Entry.Read read) {
      onRead(read.atLeast(), read.exchange());
    } else if (entry instanceof Entry.Cut cut) {
      onCut(cut.boards(), cut.exchange());
    } else if (entry instanceof Entry.Restored copy) {
      onRestored(copy.backup(), copy.exchange());
    } else if (entry instanceof Entry.History page) {
      onHistory(page);
    } else if (entry instanceof Entry.Replica replica) {
      onReplica(replica);
    } else if (entry instanceof Entry.Creation creation) {
      answers.onCreation(creation.exchange());
      founding.onCreation(creation);
    } else if (entry instanceof Entry.Roster roster) {
      founding.onRoster(roster);
    } else if (entry instanceof Entry.Watch watch) {
      watches.onWatch(watch);
    } else if (entry instanceof Entry.WatchAnswer answer) {
      answers.onWatch(id, watches.onAnswer(answer).local(), answer.exchange());
    } else if (entry instanceof Entry.WatchEnd end) {
      watches.onEnd(end);
    }
  }

  /** The highest {@code seq} that anybody was shown or told. */
  long lastSeq() {
    long last = order.slots.isEmpty() ? 0 : order.slots.lastKey();
    for (var observation : observations) {
      last = Math.max(last, observation.seq());
    }
    for (var edit : edits.values()) {
      for (var attempt : edit.tries) {
        last = Math.max(last, attempt.seq());
      }
    }
    return last;
  }

  private void onEvent(Entry.Event entry) {
    String server = watches.onEvent(entry).server();
    var event = entry.event();
    switch (Json.text(event, "type")) {
      case "edit" -> order.onEdit(server, entry.at(), event);
      case "view" -> views.onView(server, event);
      case "snapshot" -> onShown(Kind.SNAPSHOT, server, entry.at(), entry.at(), event);
      case "pending" -> onPending(server, event);
      default -> {}
    }
  }

  private void onRead(long atLeast, Exchange read) {
    if (answers.onQuery(read, List.of(id))) {
      var kind = atLeast == Json.ABSENT ? Kind.FRESH_READ : Kind.AT_LEAST_READ;
      var shown = onShown(kind, read.server(), read.sent(), read.got(), read.answer());
      if (kind == Kind.AT_LEAST_READ) {
        findings.require(AT_LEAST, shown.seq() >= atLeast, "asked for %s: %s", atLeast, shown);
      }
    }
  }

  private void onCut(List<String> boards, Exchange read) {
    if (!answers.onQuery(read, boards)) {
      return;
    }
    var parts = read.answer().path("boards");
    onShown(Kind.FRESH_READ, read.server(), read.sent(), read.got(), parts.path(id));
    // The cut is in the file of each of its boards, so count it only in the first board's.
    if (boards.get(0).equals(id)) {
      var seqs = new TreeMap<String, Long>();
      boards.forEach(board -> seqs.put(board, Json.number(parts.path(board), "seq")));
      cuts.add(new Cut(read.server(), read.sent(), seqs));
    }
  }

  private void onRestored(long backup, Exchange read) {
    restored.put(backup, read);
    if (read.is("ok")) {
      onShown(Kind.RESTORED, "a backup", backup, read.got(), read.answer());
    }
  }

  private Observation onShown(Kind kind, String server, long sent, long got, JsonNode shown) {
    var observation = Observation.of(founding.app(), kind, server, sent, got, shown);
    boolean whole =
        Json.text(shown, "board").equals(id)
            && observation.seq() >= 0
            && observation.view() >= 0
            && shown.path("pending").isArray();
    if (findings.require(
        Promise.ANSWERS, whole, "lacks board, seq, view or pending: %s", observation)) {
      observations.add(observation);
      onPending(server, shown);
      for (var hold : shown.path("pending")) {
        listed.add(new Listed(EditName.shownIn(hold), observation));
      }
    }
    return observation;
  }

  private void onPending(String server, JsonNode shown) {
    for (var hold : shown.path("pending")) {
      holds.putIfAbsent(new Hold(EditName.shownIn(hold), Ops.digest(hold.path("ops"))), server);
    }
  }

  private void onHistory(Entry.History page) {
    var exchange = page.exchange();
    // No run is long or large enough for an edit to expire or to be cut.
    findings.require(
        HISTORY,
        exchange.http() != 410,
        "the edit after %s has left the history: %s",
        page.after(),
        exchange);
    if (exchange.http() == 410 || !answers.onQuery(exchange, List.of(id))) {
      return;
    }
    var events = exchange.answer().path("events");
    pages.add(
        new Page(exchange.server().intern(), exchange.sent(), page.after(), events.isEmpty()));
    boolean asAsked = events.isArray() && events.size() <= page.limit();
    long seq = page.after();
    for (var event : events) {
      asAsked &= Json.number(event, "seq") == ++seq;
      order.onEdit(exchange.server(), exchange.got(), event);
    }
    findings.require(
        HISTORY,
        asAsked,
        "not up to %s edits from after %s: %s",
        page.limit(),
        page.after(),
        exchange);
  }

  private void onReplica(Entry.Replica replica) {
    lastReports.put(replica.server(), replica);
    var report = replica.report();
    boolean member = Json.text(report, "status").equals("member");
    // A replica that is still empty has no state to have a hash of.
    if (member || Json.number(report, "seq") > 0) {
      observations.add(
          Observation.of(
              founding.app(), Kind.REPLICA, replica.server(), replica.at(), replica.at(), report));
    }
    if (member) {
      views.onMembers(replica.server(), report);
      views.onSequencer(report);
    }
  }
}
