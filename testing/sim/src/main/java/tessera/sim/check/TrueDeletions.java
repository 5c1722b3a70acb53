package tessera.sim.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static tessera.sim.check.Violation.require;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tessera.api.Answer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.Request;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * Checks that deletion is linearizable. A request is told that a board is deleted only if it can
 * have been, and is shown the board only if it can have been present. An order without an answer
 * may take effect at any later time, but not twice.
 */
final class TrueDeletions implements Observer {
  private static final String PROMISE = "a board is deleted from a deletion to an undeletion";

  /** Times count the calls' events, so no two are equal. */
  private static final class Order {
    final boolean isDeleted;
    final long sent;
    long accepted = Long.MAX_VALUE;

    Order(boolean isDeleted, long sent) {
      this.isDeleted = isDeleted;
      this.sent = sent;
    }
  }

  private final ReferenceHistory reference;
  private final Map<String, Map<Integer, Order>> orders = new HashMap<>();
  private final Map<Object, Long> askedAt = new HashMap<>();
  private final Set<GroupId> withLoss = new HashSet<>();
  private final Set<String> purged = new HashSet<>();
  private final Map<Tag, Long> firstAskedAt = new HashMap<>();
  private long time;

  TrueDeletions(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onEraIssued(GroupId group, Roster first) {
    withLoss.add(group);
  }

  @Override
  public void onSent(Call call) {
    askedAt.put(call.id(), ++time);
    if (call.request() instanceof CatalogRequest.SetDeleted order) {
      ordersOn(order.board()).put(call.id(), new Order(order.isDeleted(), time));
    } else if (call.request() instanceof Command.Delete purge) {
      purged.add(purge.board());
    } else if (call.request() instanceof Request.Edit edit && edit.parts().size() > 1) {
      firstAskedAt.putIfAbsent(Tag.of(edit), time);
    }
  }

  @Override
  public void onWatch(Watcher watcher) {
    askedAt.put(watcher, ++time);
  }

  @Override
  public void onWatchAnswered(Watcher watcher, Answer answer) {
    judgeDenial(watcher, requireNonNullElse(askedAt.remove(watcher), 0L), answer);
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    long asked = requireNonNullElse(askedAt.remove(call.id()), 0L);
    judgeDenial(call, asked, answer);
    if (answer instanceof Answer.Rejected no
        && no.reason().equals("no_such_board")
        && call.request() instanceof Request.Edit edit) {
      // The outcome may be that of a much earlier attempt.
      long first = firstAskedAt.getOrDefault(Tag.of(edit), asked);
      require(
          ReferenceHistory.boardsOf(edit).contains(no.board())
              && (purged.contains(no.board()) || canHaveBeen(no.board(), true, first)),
          PROMISE,
          "%s got %s",
          call,
          answer);
    }
    if (call.request() instanceof CatalogRequest.SetDeleted order) {
      if (answer instanceof Report.Accepted) {
        requireNonNull(ordersOn(order.board()).get(call.id())).accepted = ++time;
      } else if (!(answer instanceof Answer.Unknown)) {
        ordersOn(order.board()).remove(call.id());
      }
    } else if (call.request() instanceof Request.ReadCut
        || (call.request() instanceof Request.Read read && read.atLeast().isEmpty())) {
      for (Event.Snapshot shown : ReferenceHistory.snapshotsIn(answer)) {
        require(canHaveBeen(shown.board(), false, asked), PROMISE, "%s was shown it", call);
      }
    }
  }

  private void judgeDenial(Object asker, long asked, Answer answer) {
    if (answer instanceof Answer.Invalid invalid && invalid.isAboutDeletedBoard()) {
      String board = invalid.message().split(" ", -1)[1];
      require(canHaveBeen(board, true, asked), PROMISE, "%s got %s", asker, answer);
    }
  }

  /** Whether the board can have been so at some time since {@code asked}. */
  private boolean canHaveBeen(String board, boolean isDeleted, long asked) {
    Collection<Order> all = orders.getOrDefault(board, Map.of()).values();
    long lastContrary =
        all.stream()
            .filter(it -> it.isDeleted != isDeleted && it.accepted < asked)
            .mapToLong(it -> it.sent)
            .max()
            .orElse(0);
    if (reference.group(board).filter(withLoss::contains).isPresent()) {
      lastContrary = 0; // The loss may have taken any of the orders.
    }
    long since = lastContrary;
    return (!isDeleted && since == 0)
        || all.stream().anyMatch(it -> it.isDeleted == isDeleted && it.accepted > since);
  }

  private Map<Integer, Order> ordersOn(String board) {
    return orders.computeIfAbsent(board, unused -> new HashMap<>());
  }
}
