package tessera.sim.check;

import static java.util.Objects.requireNonNull;
import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.group.api.GroupId;

/**
 * Checks that an edit is applied at most once and has one final outcome, however often and wherever
 * it is sent, and that a refused or invalid attempt has no effect. After an accepted loss, that
 * outcome may be given under the new number of the same place in the board's order.
 */
final class ExactlyOnce implements Observer {
  private static final String PROMISE = "an edit takes effect at most once, and has one outcome";
  private static final String NO_EFFECT = "a refused or invalid attempt has no effect";

  /** What is known of one edit. */
  private static final class Fate {
    /** The attempts that were not refused and, if the edit is applied, were sent before that. */
    final Set<Integer> possibleCauses = new HashSet<>();

    final Map<String, Long> appliedAt = new HashMap<>();

    /** The attempts that were not refused, whenever they were sent. */
    final Set<Integer> attempts = new HashSet<>();

    /** Where each group first delivered it. */
    final Map<GroupId, Long> positions = new HashMap<>();

    /**
     * The parts that were applied in an order that is lost, by board and {@code seq}, each with the
     * attempts that had been sent by then.
     */
    final Map<Map.Entry<String, Long>, Set<Integer>> lostParts = new HashMap<>();

    boolean wasHeld;

    /** An edit that one board turns away for its name may be held for a moment on the others. */
    boolean wasReused;

    @Nullable Answer outcome;

    /** A part that was lost may be applied again, and is then confirmed at another {@code seq}. */
    boolean mayEndAs(Answer next) {
      return outcome == null
          || outcome.equals(next)
          || (!lostParts.isEmpty()
              && outcome instanceof Answer.Confirmed
              && next instanceof Answer.Confirmed);
    }

    /** Only an attempt from before a loss may be given the {@code seq} of a part that it took. */
    boolean explains(Call call, Map<String, Long> claimed) {
      return claimed.keySet().containsAll(appliedAt.keySet())
          && claimed.entrySet().stream()
              .allMatch(
                  part ->
                      appliedAt.entrySet().contains(part)
                          || lostParts.getOrDefault(part, Set.of()).contains(call.id()));
    }
  }

  private final ReferenceHistory reference;
  private final Map<Tag, Fate> fates = new HashMap<>();

  ExactlyOnce(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Request.Edit edit) {
      Fate fate = fate(Tag.of(edit));
      fate.attempts.add(call.id());
      if (fate.appliedAt.isEmpty()) {
        fate.possibleCauses.add(call.id());
      }
    }
  }

  @Override
  public void onMessage(ReplicaId copy, long position, byte[] message) {
    fate(Tag.firstIn(message)).positions.putIfAbsent(copy.group(), position);
  }

  /** An edit that was decided only in the lost part of the order may be decided again. */
  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    String board = reference.boardOf(group).orElse("");
    for (Map.Entry<Tag, Fate> entry : fates.entrySet()) {
      Fate fate = entry.getValue();
      // A part's hold may have been kept, and its application lost.
      if (fate.appliedAt.getOrDefault(board, 0L) > seq) {
        long lostSeq = requireNonNull(fate.appliedAt.remove(board));
        if (reference.isCaughtByLoss(entry.getKey())) {
          fate.lostParts.put(Map.entry(board, lostSeq), Set.copyOf(fate.attempts));
        }
      }
      if (fate.positions.getOrDefault(group, 0L) > position) {
        fate.positions.remove(group);
        fate.appliedAt.remove(board);
        fate.outcome = null;
        fate.possibleCauses.addAll(fate.attempts);
      }
    }
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    if (!reference.isBoard(board)) {
      return;
    }
    Fate fate = fate(edit);
    long first = fate.appliedAt.computeIfAbsent(board, unused -> seq);
    require(first == seq, PROMISE, "%s applied %s at seq %d, after seq %d", copy, edit, seq, first);
    require(
        !(fate.outcome instanceof Answer.Rejected),
        PROMISE,
        "%s applied %s after %s",
        copy,
        edit,
        fate.outcome);
    require(
        !fate.possibleCauses.isEmpty(),
        NO_EFFECT,
        "%s applied %s, whose every attempt was turned away",
        copy,
        edit);
  }

  @Override
  public void onHolding(ReplicaId copy, long seq, List<Tag> holds) {
    for (Tag edit : holds) {
      fate(edit).wasHeld = true;
      require(
          !fate(edit).possibleCauses.isEmpty() || fate(edit).wasReused,
          NO_EFFECT,
          "%s holds %s, whose every attempt was turned away",
          copy,
          edit);
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (!(call.request() instanceof Request.Edit edit)) {
      return;
    }
    Fate fate = fate(Tag.of(edit));
    if (answer instanceof Answer.Refused || answer instanceof Answer.Invalid) {
      fate.attempts.remove(call.id());
      fate.possibleCauses.remove(call.id());
      fate.wasReused |= OneEditPerName.isReused(answer);
      require(
          (fate.appliedAt.isEmpty() && (!fate.wasHeld || fate.wasReused))
              || !fate.possibleCauses.isEmpty(),
          NO_EFFECT,
          "%s got %s, but was held, or applied at %s",
          call,
          answer,
          fate.appliedAt);
    } else if (!(answer instanceof Answer.Unknown)) {
      Answer outcome = reference.asApplied(answer);
      Map<String, Long> claimed =
          outcome instanceof Answer.Confirmed confirmed ? confirmed.seqs() : Map.of();
      require(
          claimed.equals(fate.appliedAt) || (!claimed.isEmpty() && fate.explains(call, claimed)),
          PROMISE,
          "%s got %s, but was applied at %s",
          call,
          answer,
          fate.appliedAt);
      require(fate.mayEndAs(outcome), PROMISE, "%s got %s after %s", call, answer, fate.outcome);
      fate.outcome = outcome;
    }
  }

  private Fate fate(Tag edit) {
    return fates.computeIfAbsent(edit, unused -> new Fate());
  }
}
