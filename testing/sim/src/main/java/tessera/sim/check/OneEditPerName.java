package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Request;
import tessera.group.api.GroupId;

/**
 * Checks that no board applies two different edits under one name while it must remember the first,
 * and that {@code reused} is said only to an edit that shares its name and a board with another.
 * {@link ExactlyOnce} checks that neither is given the other's outcome.
 */
final class OneEditPerName implements Observer {
  private static final String PROMISE = "a name belongs to one edit";

  private final ReferenceHistory reference;
  private final HonestErrors errors;
  private final Map<EditId, Map<Tag, Request.Edit>> byName = new HashMap<>();
  private final Set<Map.Entry<String, Tag>> applied = new HashSet<>();
  private final Set<Tag> decided = new HashSet<>();

  /** The calls that were sent after their edit had been confirmed or rejected. */
  private final Set<Integer> resends = new HashSet<>();

  OneEditPerName(ReferenceHistory reference, HonestErrors errors) {
    this.reference = reference;
    this.errors = errors;
  }

  static boolean isReused(Answer answer) {
    return answer instanceof Answer.Invalid invalid
        && invalid.reason() == Answer.Invalid.Reason.REUSED;
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Request.Edit edit) {
      namesakesOf(edit).put(Tag.of(edit), edit);
      if (decided.contains(Tag.of(edit))) {
        resends.add(call.id());
      }
    }
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    applied.clear();
    decided.clear();
    resends.clear();
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag tag) {
    if (!reference.isCurrent(copy, board) || !applied.add(Map.entry(board, tag))) {
      return;
    }
    namesakesOf(reference.edit(tag))
        .forEach(
            (otherTag, other) ->
                require(
                    otherTag.equals(tag)
                        || !applied.contains(Map.entry(board, otherTag))
                        || errors.mayBeStale(other),
                    PROMISE,
                    "%s applied %s under the name of %s",
                    copy,
                    tag,
                    otherTag));
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (!(call.request() instanceof Request.Edit edit)) {
      return;
    }
    boolean isResend = resends.remove(call.id());
    if (answer instanceof Answer.Confirmed || answer instanceof Answer.Rejected) {
      decided.add(Tag.of(edit));
    } else if (isReused(answer)) {
      require(hasRival(edit), PROMISE, "%s got %s, but its name is its own", call, answer);
      require(
          !isResend || errors.mayBeStale(edit),
          PROMISE,
          "%s got %s, not its outcome",
          call,
          answer);
    }
  }

  private boolean hasRival(Request.Edit edit) {
    return namesakesOf(edit).values().stream()
        .filter(other -> !Tag.of(other).equals(Tag.of(edit)))
        .anyMatch(other -> !Collections.disjoint(Call.boardsOf(other), Call.boardsOf(edit)));
  }

  private Map<Tag, Request.Edit> namesakesOf(Request.Edit edit) {
    var name = new EditId(edit.subject(), edit.client(), edit.n());
    return byName.computeIfAbsent(name, unused -> new LinkedHashMap<>());
  }
}
