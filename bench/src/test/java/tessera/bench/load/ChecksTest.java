package tessera.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.bench.workload.BoardPlan;
import tessera.client.Event;

/** Shows that each check accepts a correct history and catches a corrupted one. */
final class ChecksTest implements OrderChecker.Listener {
  private final List<String> wrong = new ArrayList<>();
  private final List<Long> watcherWaits = new ArrayList<>();
  private final Operations operations = new Operations(8, new SplittableRandom(1));
  private final Board board =
      new Board(new BoardPlan("b", "p", 3, 2, 1, false, 0, List.of()), operations, this);
  private final OrderChecker ledger = board.orderChecker;
  private long nowNanos;
  private final Consumer<Event> ana = ledger.newWatcher(() -> nowNanos);
  private final Consumer<Event> ben = ledger.newWatcher(() -> nowNanos);

  @BeforeEach
  void sendTwoEdits() {
    ledger.onSent();
    ledger.onSent();
  }

  @Test
  void watchersAreTimedFromWhenAnEditWasDueWhicheverComesFirst() {
    nowNanos = 30;
    ana.accept(edit(2, 1, "h2"));
    ledger.onConfirmed(3, 1, "me", 2, 20);
    ledger.onConfirmed(2, 1, "me", 1, 10);
    nowNanos = 100;
    ben.accept(new Event.Snapshot("b", 3, "h3", 1, "{}", "[]"));
    assertThat(ledger.watchersAreCaughtUp()).isFalse();

    ledger.close();
    ledger.checkFinal(3, "h3");

    assertThat(watcherWaits).containsExactly(20L, 90L, 80L, Long.MAX_VALUE);
    assertThat(wrong).isEmpty();
  }

  @Test
  void twoEditsAtOneSeq() {
    ledger.onConfirmed(2, 1, "me", 1, 0);
    ledger.onConfirmed(2, 1, "me", 2, 0);

    assertCaught("two edits were confirmed at seq 2");
  }

  @Test
  void anEditOrderedBeforeOneThatWasAlreadyConfirmed() {
    ledger.onConfirmed(3, 1, "me", 1, 0);
    ledger.onConfirmed(2, ledger.onSent(), "me", 3, 0);

    assertCaught("though sent after 3");
  }

  @Test
  void anEditAppliedTwice() {
    ledger.onConfirmed(4, 1, "me", 2, 0);

    assertCaught("only 3 edits were sent");
  }

  @Test
  void aGap() {
    ana.accept(edit(3, 2, "h3"));

    assertCaught("at seq 1 was given edit 3");
  }

  @Test
  void aRepeat() {
    ana.accept(edit(2, 1, "h2"));
    ana.accept(edit(2, 1, "h2"));

    assertCaught("at seq 2 was given edit 2");
  }

  @Test
  void anEventThatNamesAnotherEditThanTheAnswer() {
    ana.accept(edit(2, 2, "h2"));
    ledger.onConfirmed(2, 1, "me", 1, 0);

    assertCaught("seq 2 is both");
  }

  @Test
  void watchersWhoseHashesDiffer() {
    ana.accept(edit(2, 1, "h2"));
    ben.accept(edit(2, 1, "other"));

    assertCaught("different hashes");
  }

  @Test
  void aConfirmedEditThatIsLost() {
    ledger.onConfirmed(2, 1, "me", 1, 0);
    ledger.checkFinal(1, "h1");

    assertCaught("it ends at seq 1");
  }

  @Test
  void aFinalStateInWhichTheEarlierOfTwoAmendmentsWon() {
    board.model.book(0, 17, 100).onApplied(1);
    Change earlier = board.model.amend(0, 200);
    board.model.amend(0, 300).onApplied(3);
    earlier.onApplied(2);
    ledger.onConfirmed(3, 1, "me", 2, 0);
    ledger.onConfirmed(2, 1, "me", 1, 0);
    board.checkFinal(stateWith(operations.stored(17, 0, 300, 3)));
    assertThat(wrong).isEmpty();

    board.checkFinal(stateWith(operations.stored(17, 0, 200, 3)));

    assertCaught("it ends with c17");
  }

  @Test
  void aReplicaMayLagButNotDifferOrRunAhead() {
    var head = new BoardVersion(5, "h");

    assertThat(List.of(new BoardVersion(4, "x"), new BoardVersion(5, "h"))).allMatch(head::admits);
    assertThat(List.of(new BoardVersion(5, "x"), new BoardVersion(6, "h"))).noneMatch(head::admits);
  }

  private static Event.Snapshot stateWith(String call) {
    return new Event.Snapshot("b", 3, "h3", 1, "{\"calls\":{\"c17\":" + call + "}}", "[]");
  }

  private static Event edit(long seq, long n, String hash) {
    return new Event.Applied("b", seq, hash, 1, "bench", "me", n, "[]", List.of());
  }

  private void assertCaught(String what) {
    assertThat(wrong).anyMatch(finding -> finding.contains(what));
  }

  @Override
  public void onSeen(long dueNanos, long seenNanos) {
    watcherWaits.add(seenNanos - dueNanos);
  }

  @Override
  public void onNeverSeen(long dueNanos, int watchers) {
    watcherWaits.addAll(Collections.nCopies(watchers, Long.MAX_VALUE));
  }

  @Override
  public void onWrong(String what) {
    wrong.add(what);
  }
}
