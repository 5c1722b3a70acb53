package tessera.group;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static tessera.sim.world.RarePath.SUFFIXES_DROPPED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.View;
import tessera.sim.check.Call;
import tessera.sim.check.Observer;
import tessera.sim.check.ReplicaId;
import tessera.sim.check.Tag;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/**
 * Writes down what one board's servers sync and deliver in each step of a scenario, and what its
 * clients are told. It keeps the order of each server's syncs and of its deliveries, but no times
 * and no order between servers, so that the text is the same on every seed.
 */
final class Narrator implements Observer {
  private final SimulatedFleet fleet;
  private final SimulatedBoard board;
  private final StringBuilder text = new StringBuilder();
  private final Map<Tag, String> names = new HashMap<>();
  private final Map<ServerId, Set<Tag>> logs = new HashMap<>();
  private final Set<Map.Entry<ServerId, Tag>> deliveries = new HashSet<>();
  private final Map<ServerId, Long> suffixesDropped = new HashMap<>();

  // The events of the current step.
  private final Map<ServerId, List<String>> dropped = new TreeMap<>();
  private final Map<ServerId, List<String>> synced = new TreeMap<>();
  private final Map<ServerId, List<String>> delivered = new TreeMap<>();
  private final Map<String, String> answers = new TreeMap<>();

  Narrator(SimulatedFleet fleet, SimulatedBoard board) {
    this.fleet = fleet;
    this.board = board;
    fleet.world().observe(this);
  }

  /** Follows an edit that has just been sent. */
  void follow(Submission edit, String name) {
    names.put(edit.id(), name);
  }

  /** Runs the action, and writes its caption and all that happened meanwhile. */
  void step(String caption, Runnable action) {
    action.run();
    text.append(caption).append('\n');
    write("dropped by", dropped);
    write("synced by", synced);
    if (delivered.isEmpty()) {
      text.append("    nothing is delivered\n");
    }
    write("delivered by", delivered);
    answers.forEach((edit, answer) -> writeLine("answer to " + edit, answer));
    answers.clear();
  }

  String text() {
    return text.toString();
  }

  boolean hasSynced(ServerId server, Submission edit) {
    return logOf(server).contains(edit.id());
  }

  boolean hasDelivered(ServerId server, Submission edit) {
    return deliveries.contains(Map.entry(server, edit.id()));
  }

  @Override
  public void onSynced(ServerId server, byte[] bytes) {
    var content = new String(bytes, ISO_8859_1);
    names.keySet().stream()
        .filter(edit -> content.contains(edit.toString()) && !logOf(server).contains(edit))
        .sorted(comparingInt(edit -> content.indexOf(edit.toString())))
        .forEach(
            edit -> {
              logOf(server).add(edit);
              add(synced, server, requireNonNull(names.get(edit)));
            });
  }

  @Override
  public void onTurnEnded(ServerId server) {
    long count = fleet.server(server).count(SUFFIXES_DROPPED);
    if (board.isOn(server) && count > suffixesDropped.getOrDefault(server, 0L)) {
      suffixesDropped.put(server, count);
      add(dropped, server, "the end of its log");
      logOf(server).retainAll(board.on(server).appliedEdits());
    }
  }

  @Override
  public void onMessage(ReplicaId copy, long position, byte[] message) {
    Tag edit = Tag.firstIn(message);
    String name = names.get(edit);
    if (name != null) {
      deliveries.add(Map.entry(copy.server(), edit));
      add(delivered, copy.server(), name);
    }
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    if (board.group().orElseThrow().equals(copy.group())) {
      var members = view.members().stream().map(member -> member.server().name()).sorted();
      add(delivered, copy.server(), members.collect(joining(" ", "view {", "}")));
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (call.request() instanceof Request.Edit edit && names.containsKey(Tag.of(edit))) {
      answers.put(names.get(Tag.of(edit)), describe(answer));
    }
  }

  private static String describe(Answer answer) {
    if (answer instanceof Answer.Confirmed) {
      return "confirmed";
    } else if (answer instanceof Answer.Rejected) {
      return "rejected";
    }
    return answer instanceof Answer.Unknown ? "unknown" : answer.toString();
  }

  private Set<Tag> logOf(ServerId server) {
    return logs.computeIfAbsent(server, unused -> new HashSet<>());
  }

  private static void add(Map<ServerId, List<String>> events, ServerId server, String event) {
    events.computeIfAbsent(server, unused -> new ArrayList<>()).add(event);
  }

  /** Servers that did the same share a line. */
  private void write(String verb, Map<ServerId, List<String>> events) {
    var servers = new LinkedHashMap<List<String>, String>();
    events.forEach((server, did) -> servers.merge(did, server.name(), (a, b) -> a + " " + b));
    servers.forEach((did, who) -> writeLine(verb + " " + who, String.join(", ", did)));
    events.clear();
  }

  private void writeLine(String label, String events) {
    text.append("    %-24s%s\n".formatted(label + ":", events));
  }
}
