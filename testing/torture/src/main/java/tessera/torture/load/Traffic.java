package tessera.torture.load;

import java.util.List;
import java.util.Map;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Time;
import tools.jackson.databind.node.ArrayNode;

/** The stream of edits and reads. It is open loop: a slow cluster does not slow it down. */
final class Traffic {
  private static final int MIN_OPEN_EDITS_PER_BOARD = 40;
  private static final int MAX_RETRIES_WHEN_HELD = 4;
  private static final double READS_PER_EDIT = 0.1;

  private final Clients clients;
  private final Workload workload;
  private final List<Planner> planners;
  private final Readers readers;
  private final Operations operations;
  private long nextDue;
  private boolean stopped;
  long confirmed;
  int factor = 1;

  Traffic(Clients clients, Workload workload, List<Planner> planners, Readers readers) {
    this.clients = clients;
    this.workload = workload;
    this.planners = planners;
    this.readers = readers;
    operations = new Operations(clients);
  }

  void start() {
    nextDue = clients.recorder.now();
    clients.loop.every(2, this::sendWhatIsDue);
  }

  void stop() {
    stopped = true;
  }

  private int editsPerSecond() {
    return factor * workload.editsPerSecond();
  }

  private void sendWhatIsDue() {
    long now = clients.recorder.now();
    // Limit the backlog, since a burst to catch up would only delay the recorder further.
    nextDue = Math.max(nextDue, now - Time.SECOND / 10);
    while (!stopped && nextDue <= now) {
      nextDue += (long) (clients.random.nextExponential() * Time.SECOND / editsPerSecond());
      if (clients.chance(workload.moves())) {
        operations.onSeveralBoards().forEach(this::move);
      } else {
        var board = clients.anyBoard();
        var parts = Map.of(board, operations.onOneBoard(board));
        submit(parts, 0);
        if (clients.chance(0.03)) {
          // A second client submits the same edit at the same moment.
          submit(parts, 0);
        }
      }
      if (clients.chance(READS_PER_EDIT)) {
        readers.readSomething();
      }
    }
  }

  private void move(Map<Board, ArrayNode> parts) {
    submit(parts, 0);
    if (clients.chance(0.2)) {
      clients.loop.after(
          clients.random.nextInt(15), () -> readers.readDuringMove(List.copyOf(parts.keySet())));
    }
  }

  private void submit(Map<Board, ArrayNode> parts, int retries) {
    // Each board's backlog is bounded, so a board that is down does not starve the others.
    int limit = Math.max(MIN_OPEN_EDITS_PER_BOARD, editsPerSecond() / 10);
    if (!stopped
        && parts.keySet().stream()
            .allMatch(board -> board.openEdits < limit && clients.boards.contains(board))) {
      clients.any(planners).submit(parts, answer -> onEnd(parts, retries, answer));
    }
  }

  private void onEnd(Map<Board, ArrayNode> parts, int retries, Exchange answer) {
    if (answer.is("confirmed")) {
      confirmed++;
      if (!stopped && clients.chance(0.03)) {
        var board = clients.any(List.copyOf(parts.keySet()));
        long seq = Json.number(answer.answer().path("seqs"), board.id);
        readers.read(board, clients.chance(0.5) ? seq : Json.ABSENT, () -> {});
      }
    } else if (answer.is("rejected")
        && answer.answer().has("retryAfterMs")
        && retries < MAX_RETRIES_WHEN_HELD) {
      clients.loop.after(
          Json.number(answer.answer(), "retryAfterMs"), () -> submit(parts, retries + 1));
    }
  }
}
