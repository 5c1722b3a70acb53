package tessera.control.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.HalfMove.Unchecked;
import tessera.api.Report.Tally;
import tessera.api.Request;
import tessera.app.StateHash;
import tessera.board.machine.MoveTally;

/** Tests the search for half moves on made-up histories, which can be long. West has had a loss. */
final class PairComparisonTest {
  private static final int MILLION = 1_000_000;

  /** A board whose edits are numbered from 1, and whose pages end after 100 edits. */
  private static final class History {
    private final String name;
    private final String partner;

    /** The {@code n} of each edit, or 0 for one of this board alone. */
    private final List<Long> edits = new ArrayList<>();

    private final Map<Long, Tally.Run> byWestsEra = new TreeMap<>();
    private final List<EditId> held = new ArrayList<>();
    private long keptAfter;
    private long editsRead;

    History(String name, String partner) {
      this.name = name;
      this.partner = partner;
    }

    void applyMoves(long first, long last, long westsEra) {
      long after = edits.size();
      LongStream.rangeClosed(first, last).forEach(edits::add);
      long sum = LongStream.rangeClosed(first, last).map(n -> MoveTally.hashOf(id(n))).sum();
      Tally.Run former = byWestsEra.get(westsEra);
      boolean isWest = name.equals("west");
      byWestsEra.put(
          westsEra,
          new Tally.Run(
              isWest ? westsEra : 0,
              isWest ? 0 : westsEra,
              last - first + 1 + (former == null ? 0 : former.count()),
              sum + (former == null ? 0 : former.sum()),
              List.of(
                  new Tally.Span(
                      former == null ? after : former.spans().get(0).after(), edits.size()))));
    }

    void applyPlainEdits(int count) {
      LongStream.range(0, count).forEach(unused -> edits.add(0L));
    }

    Answer answer(Request request) {
      if (!(request instanceof Request.History page)) {
        List<Tally.Run> runs = List.copyOf(byWestsEra.values());
        return new Tally(
            edits.size(), List.of(), runs, List.copyOf(held), false, false, false, null);
      }
      if (page.after() < keptAfter) {
        return new Answer.Invalid(Answer.Invalid.Reason.GONE, "no longer kept");
      }
      int count = Math.min(page.limit(), 100);
      editsRead += count;
      return new Answer.Edits(
          LongStream.rangeClosed(page.after() + 1, page.after() + count)
              .mapToObj(this::eventAt)
              .toList());
    }

    private Event.Edit eventAt(long seq) {
      long n = edits.get((int) seq - 1);
      List<String> with = n == 0 ? List.of() : List.of(partner);
      return new Event.Edit(
          name, seq, StateHash.ZERO, 1, "s", "c", n, new byte[0], with, 1_800_000_000_000L);
    }
  }

  private final History east = new History("east", "west");
  private final History west = new History("west", "east");

  /** What happens before each of the first requests is answered. */
  private final ArrayDeque<Runnable> meanwhile = new ArrayDeque<>();

  @Test
  void aMillionMovesBeforeAndAfterTheLossAreNotRead() {
    east.applyMoves(1, MILLION + 3, 0);
    west.applyMoves(1, MILLION, 0);
    east.applyMoves(2 * MILLION, 3 * MILLION, 1);
    west.applyMoves(2 * MILLION, 3 * MILLION, 1);

    assertThat(halvesIn(compare()))
        .containsExactlyInAnyOrder("1000001 on east", "1000002 on east", "1000003 on east");
    assertThat(east.editsRead + west.editsRead).isLessThan(10);
  }

  @Test
  void aMoveThatTheSurvivorFinishedLateIsToldFromThoseThatItLost() {
    east.applyMoves(1, 5, 0);
    east.applyPlainEdits(20_000);
    east.applyMoves(6, 6, 0);
    west.applyMoves(1, 3, 0);
    west.applyMoves(5, 5, 0);

    assertThat(halvesIn(compare())).containsExactlyInAnyOrder("4 on east", "6 on east");
  }

  @Test
  void aMoveThatEachBoardAppliedForAnotherEraIsWhole() {
    east.applyMoves(1, 2, 0);
    west.applyMoves(1, 1, 1);

    assertThat(halvesIn(compare())).containsExactly("2 on east");
  }

  @Test
  void aMoveIsNoHalfWhileItIsHeldOrIfItBeginsDuringTheComparison() {
    east.applyMoves(1, 2, 0);
    west.held.add(id(2));
    meanwhile.add(() -> {});
    meanwhile.add(() -> {});
    meanwhile.add(() -> west.applyMoves(3, 3, 1));

    PairComparison comparison = compare();

    assertThat(halvesIn(comparison)).containsExactly("1 on east");
    assertThat(comparison.agreesOn(id(2))).isFalse();
  }

  @Test
  void halvesAreFoundAtTheVeryEdgeOfTheHistoryThatIsKept() {
    east.applyMoves(1, 1_000, 0);
    west.applyMoves(1, 900, 0);
    east.keptAfter = 900;

    assertThat(halvesIn(compare())).hasSize(100);
  }

  @Test
  void halvesBeyondTheHistoryThatIsKeptAreCountedButNotNamed() {
    east.applyMoves(1, 1_000, 0);
    west.applyMoves(1, 900, 0);
    east.keptAfter = 901;

    PairComparison comparison = compare();

    assertThat(comparison.halves()).isEmpty();
    assertThat(comparison.unchecked())
        .containsExactly(
            new Unchecked(
                "west",
                "of the moves between them, east has 1000 from seq 1 to 1000 and west has 900 from"
                    + " seq 1 to 900, but the history of east is no longer kept"));
  }

  @Test
  void onlyTheLatestHalvesAreNamedIfTheyAreTooMany() {
    east.applyMoves(1, 50_000, 0);
    west.applyMoves(1, 1, 0);
    west.applyMoves(49_999, 49_999, 0);

    PairComparison comparison = compare();

    assertThat(comparison.unchecked()).singleElement().asString().contains("too many to list");
    assertThat(comparison.halves().map(share -> share.id().n()))
        .hasSize(PairComparison.MAX_UNMATCHED - 1)
        .allMatch(n -> n > 40_000 && n != 49_999);
  }

  private PairComparison compare() {
    var calls = new ArrayDeque<Runnable>();
    var finished = new ArrayList<PairComparison>();
    BoardCaller caller =
        (board, request, answer) ->
            calls.add(() -> serve(board.equals("east") ? east : west, request, answer));
    new PairComparison(caller, "east", "west", finished::add).begin();
    while (!calls.isEmpty()) {
      calls.remove().run();
    }
    assertThat(finished).hasSize(1);
    return finished.get(0);
  }

  private void serve(History board, Request request, Consumer<Answer> answer) {
    if (!meanwhile.isEmpty()) {
      meanwhile.remove().run();
    }
    answer.accept(board.answer(request));
  }

  private static List<String> halvesIn(PairComparison comparison) {
    assertThat(comparison.unchecked()).isEmpty();
    return comparison.halves().map(share -> share.id().n() + " on " + share.board()).toList();
  }

  private static EditId id(long n) {
    return new EditId("s", "c", n);
  }
}
