package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.app.StateHash;

/**
 * Checks that every applied edit is valid, and that everything that clients are told (states,
 * hashes, edits, views and reasons for rejection) is true of the board at the {@code seq} that the
 * answer names.
 */
final class TrueAnswers implements Observer {
  private static final String PROMISE = "what a client is told is true at its seq";

  /** {@link TrueHolds} checks these reasons. */
  private static final Set<String> FLEETING = Set.of("held", "aborted", "no_such_board");

  private final ReferenceHistory reference;
  private final Map<NaivePlan, StateHash> hashOfPlan = new HashMap<>();
  private final Map<StateHash, NaivePlan> planOfHash = new HashMap<>();

  TrueAnswers(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    if (reference.isCurrent(copy, board)) {
      Set<String> objections = reference.step(board, seq).outcome().objections();
      require(
          objections.isEmpty(),
          "a board applies only lawful edits",
          "%s applied %s in spite of %s",
          copy,
          edit,
          objections);
      long ifSeq = reference.step(board, seq).edit().ifSeq();
      require(
          ifSeq == Request.Part.ANY_SEQ || ifSeq == seq - 1,
          "an edit with ifSeq applies only at that seq",
          "%s applied %s, meant for %d, after %d",
          copy,
          edit,
          ifSeq,
          seq - 1);
    }
  }

  private boolean failsItsGuard(Request.Edit edit, Answer.Rejected rejected) {
    // After a loss, a seq that was seen in another era counts as changed.
    return rejected.reason().equals("changed")
        && edit.ifSeq() != Request.Part.ANY_SEQ
        && (edit.ifSeq() != rejected.seq() || reference.hasHadLoss(rejected.board()));
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (reference.asApplied(answer) instanceof Answer.Rejected rejected
        && !FLEETING.contains(rejected.reason())
        && call.request() instanceof Request.Edit edit) {
      Set<String> objections =
          reference
              .plan(rejected.board(), rejected.seq())
              .apply(reference.resolvedOpsOn(rejected.board(), edit), rejected.seq() + 1)
              .objections();
      require(
          objections.contains(rejected.reason()) || failsItsGuard(edit, rejected),
          PROMISE,
          "%s got %s, but the objections were %s",
          call,
          rejected,
          objections);
    } else if (answer instanceof Answer.Found found
        && call.request() instanceof Request.Read read) {
      checkSnapshot(call, read.board(), found.snapshot());
    } else if (answer instanceof Answer.Cut cut && call.request() instanceof Request.ReadCut read) {
      List<String> boards = cut.boards().stream().map(Event.Snapshot::board).toList();
      require(boards.equals(read.boards()), PROMISE, "%s was shown %s", call, boards);
      cut.boards().forEach(snapshot -> checkSnapshot(call, snapshot.board(), snapshot));
    } else if (answer instanceof Answer.Edits edits
        && call.request() instanceof Request.History history) {
      edits.events().forEach(edit -> checkEdit(call, history.board(), edit));
    } else if (answer instanceof Answer.Edits edits
        && call.request() instanceof PastRequest.Filter filter) {
      edits.events().forEach(edit -> checkEdit(call, filter.board(), edit));
    }
  }

  @Override
  public void onShown(Watcher watcher, Event event) {
    String board = watcher.board();
    require(event.board().equals(board), PROMISE, "%s was shown %s", watcher, event);
    if (event instanceof Event.Snapshot snapshot) {
      checkSnapshot(watcher, board, snapshot);
    } else if (event instanceof Event.Edit edit) {
      checkEdit(watcher, board, edit);
    } else if (event instanceof Event.View view) {
      var shown =
          new ReferenceHistory.Installed(view.members().stream().sorted().toList(), view.seq());
      ReferenceHistory.Installed installed = reference.view(board, view.view());
      require(
          shown.equals(installed),
          PROMISE,
          "%s was shown %s, but that view was %s",
          watcher,
          view,
          installed);
    }
  }

  private void checkSnapshot(Object client, String board, Event.Snapshot shown) {
    NaivePlan plan = reference.plan(board, shown.seq());
    ReferenceHistory.Installed view = reference.view(board, shown.view());
    require(
        view != null && view.seq() <= shown.seq(),
        PROMISE,
        "%s was shown seq %d in view %d, which was %s",
        client,
        shown.seq(),
        shown.view(),
        view);
    if (!reference.isTampered(shown.hash())) {
      NaivePlan shownPlan = NaivePlan.parse(shown.stateJson());
      require(
          shownPlan.equals(plan),
          PROMISE,
          "%s was shown %s at seq %d, but it was %s",
          client,
          shownPlan,
          shown.seq(),
          plan);
      checkHash(client, board, shown.seq(), shown.hash());
      require(
          hashOfPlan.computeIfAbsent(plan, unused -> shown.hash()).equals(shown.hash())
              && planOfHash.computeIfAbsent(shown.hash(), unused -> plan).equals(plan),
          "hashes are equal exactly when states are",
          "%s was shown %s for %s",
          client,
          shown.hash(),
          plan);
    }
  }

  private void checkEdit(Object client, String board, Event.Edit shown) {
    long seq = reference.appliedSeq(board, shown.seq());
    ReferenceHistory.Step step = reference.step(board, seq);
    Request.Edit edit = step.edit();
    require(
        shown.subject().equals(edit.subject())
            && shown.client().equals(edit.client())
            && shown.n() == edit.n()
            && shown.view() == step.view()
            && Arrays.equals(shown.opsJson(), reference.resolvedOpsOn(board, edit)),
        PROMISE,
        "%s was shown %s, but that was %s of %s in view %d",
        client,
        shown,
        step.tag(),
        edit.client(),
        step.view());
    List<String> others =
        ReferenceHistory.boardsOf(edit).stream()
            .filter(other -> !other.equals(board))
            .sorted()
            .toList();
    require(
        shown.with().stream().sorted().toList().equals(others),
        PROMISE,
        "%s was shown %s with %s, but its other boards are %s",
        client,
        step.tag(),
        shown.with(),
        others);
    if (!reference.isTampered(shown.hash())) {
      checkHash(client, board, seq, shown.hash());
    }
  }

  private void checkHash(Object client, String board, long seq, StateHash shown) {
    StateHash hash = reference.hash(board, seq);
    require(
        shown.equals(hash),
        PROMISE,
        "%s was shown hash %s at seq %d, but it was %s",
        client,
        shown,
        seq,
        hash);
  }
}
