package tessera.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.Roster;

/**
 * Chooses another member of the decider to coordinate an edit of the same boards after an abort.
 *
 * <p>Under partial connectivity, one member may reach no working replica of a voter, although both
 * boards are healthy. The client's new tries come to the same server, and would otherwise be
 * aborted until the links were repaired.
 */
final class CoordinatorRotation {
  /** This outlasts a client's longest backoff. */
  private static final long REMEMBER_NANOS = SECONDS.toNanos(10);

  /** Beyond this many sets of boards, further aborts are not remembered. */
  private static final int MAX_REMEMBERED = 4_096;

  private record Choice(ServerId coordinator, TimeoutQueue.Deadline expiry) {}

  private final TimeoutQueue deadlines;
  private final Map<List<String>, Choice> choices = new HashMap<>();

  CoordinatorRotation(TimeoutQueue deadlines) {
    this.deadlines = deadlines;
  }

  /** Returns the member that should get the request first, or null if the usual one should. */
  @Nullable ServerId coordinatorFor(Request request) {
    Choice choice =
        request instanceof Request.Edit edit && edit.parts().size() > 1 && !choices.isEmpty()
            ? choices.get(boardsOf(edit))
            : null;
    return choice == null ? null : choice.coordinator();
  }

  /**
   * Passes the turn to the next member if the answer is an abort.
   *
   * @param inTurn the member whose turn it was, even if another stood in for it. Otherwise the turn
   *     would never get past a member that is down
   */
  void onAnswer(Request request, Answer answer, Roster roster, ServerId inTurn) {
    if (request instanceof Request.Edit edit
        && answer instanceof Answer.Rejected rejected
        && rejected.reason().equals(Answer.Rejected.ABORTED)) {
      remember(boardsOf(edit), roster.server((roster.rankOf(inTurn) + 1) % roster.size()));
    }
  }

  private void remember(List<String> boards, ServerId coordinator) {
    Choice old = choices.remove(boards);
    if (old != null) {
      old.expiry().cancel();
    }
    if (choices.size() < MAX_REMEMBERED) {
      choices.put(
          boards,
          new Choice(coordinator, deadlines.after(REMEMBER_NANOS, () -> choices.remove(boards))));
    }
  }

  private static List<String> boardsOf(Request.Edit edit) {
    return edit.parts().stream().map(Request.Part::board).toList();
  }
}
