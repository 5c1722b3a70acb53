package tessera.torture.load;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.torture.record.Entry;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Time;
import tools.jackson.databind.JsonNode;

/**
 * One connection that keeps some boards watched, and resumes them when it is lost. A local watcher
 * is the record of what its server's replicas delivered.
 */
final class Watcher implements Socket.Listener {
  private static final long RENEW_MS = 100;

  /** Events carry no watch ID, so late ones must have time to arrive before the next watch. */
  private static final long REST = 500 * Time.MILLISECOND;

  private static final long LONGEST_REST = 10 * Time.SECOND;
  private static final long OFF_ROSTER_REST = 20 * Time.SECOND;

  private enum State {
    RESTING,
    ASKING,
    OPEN
  }

  private static final class Watch {
    final Board board;
    State state = State.RESTING;
    long id;
    long seq;
    long restUntil;
    boolean stalled;
    boolean ended;
    boolean offRoster;

    Watch(Board board) {
      this.board = board;
    }
  }

  private final Clients clients;
  private final String server;
  private final boolean local;
  private final Socket socket;
  private final Map<String, Watch> watches = new LinkedHashMap<>();

  Watcher(Clients clients, String server, boolean local) {
    this.clients = clients;
    this.server = server;
    this.local = local;
    socket = new Socket(clients, server, clients.target::reader, this);
    socket.start();
    clients.loop.every(RENEW_MS, this::renew);
  }

  void follow(Board board) {
    watches.put(board.id, new Watch(board));
  }

  /** Whether a watch of the board is open, or a request about it is unanswered. */
  boolean isBusyWith(Board board) {
    var watch = watches.get(board.id);
    return watch != null && watch.state != State.RESTING;
  }

  void forget(Board board) {
    watches.remove(board.id);
  }

  /** Ends one watch, which will be resumed shortly. */
  void unwatchOne() {
    var open = openWatches();
    if (!open.isEmpty()) {
      unwatch(clients.any(open), REST);
    }
  }

  /**
   * Ends every open watch, and resumes each at a random moment in the next several seconds. A board
   * that is to be deleted stays watched, since its edits cannot be read back afterwards.
   */
  void unwatchAll() {
    openWatches().stream()
        .filter(watch -> !watch.board.toDelete)
        .forEach(watch -> unwatch(watch, clients.random.nextLong(REST, LONGEST_REST)));
  }

  /** Whether this server has a replica of the board whose watch is closed, or short of that seq. */
  boolean hasYetToShow(Board board, long seq) {
    var watch = watches.get(board.id);
    return watch != null
        && board.roster.contains(server)
        && (watch.state != State.OPEN || watch.seq < seq);
  }

  private List<Watch> openWatches() {
    return watches.values().stream().filter(watch -> watch.state == State.OPEN).toList();
  }

  private void unwatch(Watch watch, long rest) {
    watch.state = State.ASKING;
    socket.send(
        "unwatch",
        Json.object().put("board", watch.board.id),
        answer -> end(watch, answer.is("ok"), rest));
  }

  /** The watches that should be open, live and up to date, and are not. */
  List<String> laggards() {
    return watches.values().stream()
        .filter(watch -> !local || watch.board.roster.contains(server))
        .filter(watch -> watch.state != State.OPEN || watch.stalled || watch.seq != watch.board.seq)
        .map(watch -> "the watch of %s on %s".formatted(watch.board.id, server))
        .toList();
  }

  private void renew() {
    long now = clients.recorder.now();
    for (var watch : watches.values()) {
      boolean idle = watch.offRoster && !watch.board.roster.contains(server);
      if (watch.state == State.RESTING
          && watch.restUntil + (idle ? OFF_ROSTER_REST : 0) <= now
          && socket.isOpen()
          && clients.boards.contains(watch.board)) {
        ask(watch, now);
      }
    }
  }

  private void ask(Watch watch, long now) {
    // Resuming from an earlier seq makes a restarted replica repeat events, which are compared.
    long after =
        !local && clients.chance(0.3)
            ? Json.ABSENT
            : Math.max(0, watch.seq - clients.random.nextLong(3) * 10);
    var request = Json.object().put("board", watch.board.id).put("local", local);
    if (after != Json.ABSENT) {
      request.put("after", after);
    }
    watch.id = clients.nextWatchId();
    watch.state = State.ASKING;
    watch.stalled = false;
    watch.ended = false;
    watch.seq = after == Json.ABSENT ? 0 : after;
    clients.record(watch.board, new Entry.Watch(watch.id, server, local, after, now));
    socket.send("watch", request, answer -> onAnswer(watch, answer));
  }

  private void onAnswer(Watch watch, Exchange answer) {
    clients.record(watch.board, new Entry.WatchAnswer(watch.id, answer));
    watch.state = answer.is("ok") && !watch.ended ? State.OPEN : State.RESTING;
    watch.restUntil = answer.got() + REST;
    watch.offRoster = answer.is("invalid");
  }

  private void end(Watch watch, boolean unwatched, long rest) {
    long now = clients.recorder.now();
    clients.record(watch.board, new Entry.WatchEnd(watch.id, unwatched, now));
    watch.state = State.RESTING;
    watch.restUntil = now + rest;
  }

  @Override
  public void onEvent(JsonNode event, long at) {
    var watch = watches.get(Json.text(event, "board"));
    if (watch == null) {
      return;
    }
    clients.record(watch.board, new Entry.Event(watch.id, at, event));
    switch (Json.text(event, "type")) {
      case "edit", "snapshot" -> {
        watch.seq = Json.number(event, "seq");
        watch.board.learn(event);
      }
      case "stalled" -> watch.stalled = true;
      case "live" -> watch.stalled = false;
      case "ended" -> {
        watch.ended = true;
        if (watch.state == State.OPEN) {
          watch.state = State.RESTING;
          watch.restUntil = at + REST;
        }
      }
      default -> {}
    }
  }

  @Override
  public void onClosed() {
    watches.values().stream()
        .filter(watch -> watch.state == State.OPEN)
        .forEach(watch -> end(watch, false, REST));
  }
}
