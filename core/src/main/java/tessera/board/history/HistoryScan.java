package tessera.board.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.archive.Entry;
import tessera.archive.EntryPage;
import tessera.archive.TimeBounds;
import tessera.base.CopyRoom;
import tessera.board.machine.BoardRefusals;

/**
 * One reader's way through a replica's history, by ordinals. It reads one page at a time, which the
 * {@link Replayer} examines. Few scans run at once, which bounds their memory. All callbacks but
 * those of a {@link Visitor} run on the protocol thread.
 */
public final class HistoryScan {
  /** Examines a page on the replayer's thread, and returns whether it wants the next one. */
  interface Visitor {
    boolean visit(List<Entry> page);
  }

  static final int FIRST_WINDOW = 1 << 10;
  private static final int MAX_WINDOW = 1 << 16;

  private static final Answer UNREADABLE =
      BoardRefusals.overloaded("this server cannot read the history just now");

  private final EditHistory history;
  private final Replayer replayer;
  private final long lineage;
  private final BooleanSupplier isWanted;
  private final Consumer<Answer> done;
  private CopyRoom.Claim room = CopyRoom.Claim.UNCOUNTED;

  /**
   * Prepares a scan.
   *
   * @param isWanted is asked before each page. If it says no, the scan ends with a refusal
   * @param done gets the reader's answer, or why the history could not be read
   */
  public HistoryScan(
      EditHistory history, Replayer replayer, BooleanSupplier isWanted, Consumer<Answer> done) {
    this.history = history;
    this.replayer = replayer;
    this.lineage = history.lineage();
    this.isWanted = isWanted;
    this.done = done;
  }

  EditHistory history() {
    return history;
  }

  Replayer replayer() {
    return replayer;
  }

  /** Ends the scan. After a loss, the edits that it has read may have other numbers. */
  public void finish(Answer answer) {
    room.release();
    done.accept(lineage == history.lineage() ? answer : UNREADABLE);
  }

  /** Takes room for a copy of a state until the scan ends, and returns whether there is any. */
  boolean tryHold(CopyRoom.Purpose purpose, long bytes) {
    room.release();
    room = history.store().copyRoom().claim(purpose);
    return room.tryHold(bytes);
  }

  /** Ends the scan at an edit that this replica lacks. */
  void finishLacking(long ordinal, Answer ifGone) {
    finish(
        history.lackOf(ordinal) == HistoryPage.Outcome.GONE
            ? ifGone
            : BoardRefusals.stillCopying());
  }

  /**
   * Visits the edits above {@code after}, up to and including {@code last}.
   *
   * @param then runs after the last page, or when the visitor wants no more
   * @param lacking gets the ordinal of an edit that is not here, and the visit ends before it
   */
  void forward(long after, long last, Visitor visitor, Runnable then, LongConsumer lacking) {
    if (after >= last) {
      then.run();
      return;
    } else if (!isWanted.getAsBoolean()) {
      finish(UNREADABLE);
      return;
    }
    var page = new EntryPage(after, Math.min(last, after + MAX_WINDOW), HistoryPage.MAX_BYTES);
    var wantsMore = new boolean[1];
    Runnable next =
        () -> {
          if (page.entries().isEmpty()) {
            lacking.accept(after + 1);
          } else if (wantsMore[0]) {
            forward(page.last(), last, visitor, then, lacking);
          } else {
            then.run();
          }
        };
    Runnable visit = () -> wantsMore[0] = page.entries().isEmpty() || visitor.visit(page.entries());
    history.fill(page, () -> replayer.run(visit, next), () -> finish(UNREADABLE));
  }

  /** Gives the edit with this ordinal, or null if it is not here. */
  void one(long ordinal, Consumer<@Nullable Entry> found) {
    lastOf(ordinal - 1, ordinal, unused -> true, found, unused -> found.accept(null));
  }

  /** Gives the first edit in a range that passes the test, or null. */
  void firstOf(
      long after,
      long last,
      Predicate<Entry> test,
      Consumer<@Nullable Entry> found,
      LongConsumer lacking) {
    var passed = new ArrayList<Entry>(1);
    Visitor visitor =
        page -> {
          page.stream().filter(test).findFirst().ifPresent(passed::add);
          return passed.isEmpty();
        };
    Runnable then = () -> found.accept(passed.isEmpty() ? null : passed.get(0));
    forward(after, last, visitor, then, lacking);
  }

  /** Gives the last edit in a range that passes the test, or null. It reads from the end. */
  void lastOf(
      long after,
      long last,
      Predicate<Entry> test,
      Consumer<@Nullable Entry> found,
      LongConsumer lacking) {
    lastOf(after, last, FIRST_WINDOW, test, found, lacking);
  }

  private void lastOf(
      long after,
      long last,
      int window,
      Predicate<Entry> test,
      Consumer<@Nullable Entry> found,
      LongConsumer lacking) {
    long start = Math.max(after, last - window);
    var passed = new ArrayList<Entry>(1);
    Visitor visitor =
        page -> {
          for (Entry entry : page) {
            if (test.test(entry)) {
              passed.clear();
              passed.add(entry);
            }
          }
          return true;
        };
    Runnable then =
        () -> {
          if (!passed.isEmpty() || start <= after) {
            found.accept(passed.isEmpty() ? null : passed.get(0));
          } else {
            lastOf(after, start, Math.min(4 * window, MAX_WINDOW), test, found, lacking);
          }
        };
    forward(start, last, visitor, then, lacking);
  }

  /**
   * Gives the ordinal of an edit after which all are later than this time, as near to that time as
   * the archive's index tells; or else {@code last}.
   */
  void boundAbove(long millis, long last, LongConsumer found) {
    findTime(millis, bounds -> check(bounds.firstBeyond(), last, it -> it > millis, last, found));
  }

  /** Works likewise for an edit up to which all that follow {@code after} are earlier. */
  void boundBelow(long millis, long after, long last, LongConsumer found) {
    if (after < history.schedule().steadyAfter()) {
      found.accept(after);
      return;
    }
    findTime(
        millis - 1,
        bounds ->
            check(
                bounds.lastUpTo() > after ? bounds.lastUpTo() : Long.MAX_VALUE,
                last,
                it -> it != 0 && it < millis,
                after,
                found));
  }

  private void findTime(long millis, Consumer<TimeBounds> found) {
    history.stream().findTime(history.schedule().steadyAfter(), millis, found);
  }

  private void check(long hint, long last, LongPredicate test, long otherwise, LongConsumer found) {
    if (hint > last) {
      found.accept(otherwise);
    } else {
      one(hint, it -> found.accept(it != null && test.test(it.millis()) ? hint : otherwise));
    }
  }
}
