package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.Request;
import tessera.group.api.GroupId;

/**
 * Checks that replicas agree on what is held, and that everything that clients are told about holds
 * is true: {@code pending}, and the reasons {@code held}, {@code aborted} and {@code in_doubt}.
 *
 * <p>Holds begin and end without a new {@code seq}, so an answer only needs to have been true at
 * some moment during the {@code seq} that it names.
 */
final class TrueHolds implements Observer {
  private static final String AGREED = "all replicas of a board have the same holds";
  private static final String PENDING = "'pending' lists what a board holds";
  private static final String EXPLAINED = "only a multi-board edit makes a board turn an edit away";
  private static final String OUTRANKS = "'held' outranks other reasons";

  private record Place(GroupId group, long number) {}

  private final ReferenceHistory reference;
  private final Map<ReplicaId, List<Tag>> holdsNow = new HashMap<>();
  private final Map<Place, List<Tag>> beforePosition = new HashMap<>();
  private final Map<Place, Set<List<Tag>>> momentsOfSeq = new HashMap<>();
  private final Map<GroupId, Set<List<Tag>>> allMoments = new HashMap<>();
  private final Set<Tag> everSent = new HashSet<>();
  private final Set<Tag> sentInPeace = new HashSet<>();
  private boolean isAtPeace;

  TrueHolds(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onOpened(ReplicaId copy) {
    holdsNow.remove(copy);
  }

  @Override
  public void onHolding(ReplicaId copy, long seq, List<Tag> holds) {
    holdsNow.put(copy, holds);
    momentsOfSeq
        .computeIfAbsent(new Place(copy.group(), seq), unused -> new HashSet<>())
        .add(holds);
    if (!holds.isEmpty()) {
      allMoments.computeIfAbsent(copy.group(), unused -> new HashSet<>()).add(holds);
    }
  }

  @Override
  public void onMessage(ReplicaId copy, long position, byte[] message) {
    List<Tag> holds = holdsNow.getOrDefault(copy, List.of());
    List<Tag> first =
        beforePosition.computeIfAbsent(new Place(copy.group(), position), unused -> holds);
    require(
        first.equals(holds),
        AGREED,
        "before position %d, %s has %s, but another had %s",
        position,
        copy,
        holds,
        first);
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    beforePosition.keySet().removeIf(place -> place.group.equals(group) && place.number > position);
    momentsOfSeq.keySet().removeIf(place -> place.group.equals(group) && place.number > seq);
  }

  @Override
  public void onAtRest(ReplicaId copy, long seq) {
    isAtPeace = true;
  }

  @Override
  public void onFault(String what) {
    isAtPeace = false;
    sentInPeace.clear();
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Request.Edit edit && everSent.add(Tag.of(edit)) && isAtPeace) {
      sentInPeace.add(Tag.of(edit));
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    ReferenceHistory.snapshotsIn(answer).forEach(snapshot -> checkSnapshot(call, snapshot));
    if (reference.asApplied(answer) instanceof Answer.Rejected rejected
        && call.request() instanceof Request.Edit edit) {
      checkRejection(call, edit, rejected);
    } else if (answer instanceof Answer.Refused refused
        && refused.reason() == Answer.Refused.Reason.IN_DOUBT) {
      require(
          boardsThatMayDoubt(call.request()).stream().anyMatch(board -> !everHeld(board).isEmpty()),
          EXPLAINED,
          "%s got %s",
          call,
          refused);
    }
  }

  @Override
  public void onShown(Watcher watcher, Event event) {
    if (event instanceof Event.Snapshot snapshot) {
      checkSnapshot(watcher, snapshot);
    } else if (event instanceof Event.Pending holds && !holds.pending().isEmpty()) {
      checkPending(watcher, event.board(), holds.pending(), everHeld(event.board()));
    }
  }

  private void checkRejection(Call call, Request.Edit edit, Answer.Rejected rejected) {
    if (rejected.reason().equals("no_such_board")) {
      require(edit.parts().size() > 1, EXPLAINED, "%s got %s", call, rejected);
      return; // TrueDeletions judges the rest.
    }
    if (rejected.reason().equals("aborted")) {
      require(edit.parts().size() > 1, EXPLAINED, "%s got %s", call, rejected);
      require(
          !sentInPeace.contains(Tag.of(edit)),
          "only a fault aborts an edit",
          "%s got %s",
          call,
          rejected);
      return;
    }
    String board = rejected.board();
    require(
        ReferenceHistory.boardsOf(edit).contains(board), EXPLAINED, "%s got %s", call, rejected);

    Set<List<Tag>> moments = moments(board, rejected.seq());
    NaivePlan plan = reference.plan(board, rejected.seq());
    EditFootprint reach = plan.reach(ReferenceHistory.opsOn(board, edit));
    Function<Tag, EditFootprint> held =
        tag -> plan.reach(ReferenceHistory.opsOn(board, reference.edit(tag)));
    if (rejected.reason().equals("held")) {
      require(
          moments.stream().flatMap(List::stream).distinct().map(held).anyMatch(reach::meets),
          EXPLAINED,
          "%s got %s, but collides with none of %s",
          call,
          rejected,
          moments);
    } else if (edit.ifSeq() == Request.Part.ANY_SEQ || edit.ifSeq() == rejected.seq()) {
      // At any other seq the edit is changed, whatever its operations collide with.
      require(
          moments.stream().anyMatch(holds -> holds.stream().map(held).noneMatch(reach::sharesCall)),
          OUTRANKS,
          "%s got %s, but names a call that was held by one of %s",
          call,
          rejected,
          moments);
    }
  }

  private void checkSnapshot(Object client, Event.Snapshot shown) {
    checkPending(client, shown.board(), shown.pending(), moments(shown.board(), shown.seq()));
  }

  private void checkPending(
      Object client, String board, List<Event.Held> pending, Set<List<Tag>> moments) {
    List<Tag> tags = pending.stream().map(held -> Tag.firstIn(held.opsJson())).toList();
    require(
        moments.contains(tags),
        PENDING,
        "%s was shown %s, but %s held %s",
        client,
        tags,
        board,
        moments);
    for (Event.Held held : pending) {
      Tag tag = Tag.firstIn(held.opsJson());
      Request.Edit edit = reference.edit(tag);
      require(
          held.id().equals(new EditId(edit.subject(), edit.client(), edit.n()))
              && Arrays.equals(held.opsJson(), ReferenceHistory.opsOn(board, edit)),
          PENDING,
          "%s was shown %s as %s, or with other operations",
          client,
          tag,
          held.id());
    }
  }

  /** A board in doubt still accepts single-board edits, and serves reads that may be stale. */
  private static List<String> boardsThatMayDoubt(Request request) {
    if (request instanceof Request.Edit edit && edit.parts().size() > 1) {
      return ReferenceHistory.boardsOf(edit);
    } else if (request instanceof Request.Read read && read.atLeast().isEmpty()) {
      return List.of(read.board());
    } else if (request instanceof BackupRequest.Export export
        && !(export instanceof BackupRequest.Tail)) {
      return List.of(export.board());
    }
    return request instanceof Request.ReadCut cut ? cut.boards() : List.of();
  }

  private Set<List<Tag>> moments(String board, long seq) {
    return reference
        .group(board)
        .map(group -> momentsOfSeq.get(new Place(group, seq)))
        .orElse(Set.of(List.of()));
  }

  private Set<List<Tag>> everHeld(String board) {
    return reference.group(board).map(allMoments::get).orElse(Set.of());
  }
}
