package tessera.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.bench.report.CounterLog;
import tessera.bench.workload.Layout;
import tessera.bench.workload.Workload;

final class OperationMixTest {
  private static final int EDITS = 100_000;

  private final List<Board> boards;
  private final OperationMix mix;

  OperationMixTest() throws IOException {
    Workload workload = Workload.load("peak", Map.of());
    var random = new SplittableRandom(1);
    var operations = new Operations(workload.count("noteBytes"), random);
    var meter = new LatencyRecorder(workload, new Progress().newSource(), CounterLog.none());
    boards =
        Layout.draw(workload, "test", 0.05, 1, 9).boards().stream()
            .map(plan -> new Board(plan, operations, meter))
            .toList();
    mix = new OperationMix(boards, workload, random);
  }

  @Test
  void aShiftGivesTheBusyBoardsShareOfTheEditsToOtherBoards() {
    List<Board> busyBefore = busyBoards();
    long editsBefore = editsOfBusyBoards();

    mix.shiftRates();

    assertThat(busyBoards()).hasSameSizeAs(busyBefore).isNotEqualTo(busyBefore);
    assertThat(editsOfBusyBoards()).isCloseTo(editsBefore, within(EDITS / 50L));
  }

  private List<Board> busyBoards() {
    return boards.stream().filter(board -> board.busy).toList();
  }

  private long editsOfBusyBoards() {
    return Stream.generate(mix::nextBoard).limit(EDITS).filter(board -> board.busy).count();
  }

  @Test
  void theEditsHaveTheWorkloadsRateSharesAndSizeAndLeaveBoardsAboutAsFull() {
    boards.forEach(board -> mix.firstCalls(board).forEach(call -> call.onApplied(1)));

    var edits = new ArrayList<List<OperationMix.Part>>();
    double nanos = 0;
    for (int i = 0; i < EDITS; i++) {
      nanos += mix.nextGapNanos();
      edits.add(mix.nextEdit(mix.nextBoard()));
      edits.get(i).forEach(part -> part.change().onApplied(edits.size()));
    }

    assertThat(EDITS * 1e9 / nanos).isCloseTo(150_000, within(2_000.0));
    assertThat(percent(edits, parts -> parts.get(0).change().op().contains("\"amend\"")))
        .isCloseTo(80, within(0.5));
    assertThat(percent(edits, parts -> parts.size() == 2)).isCloseTo(5, within(0.3));
    assertThat(
            percent(
                edits,
                parts ->
                    parts.stream().map(part -> part.board().plan.port()).distinct().count() == 2))
        .isCloseTo(1, within(0.15));
    assertThat(
            edits.stream().flatMap(List::stream).mapToInt(part -> part.change().op().length()).sum()
                / EDITS)
        .isBetween(180, 220);
    assertThat(boards).allMatch(board -> Math.abs(board.model.surplus()) < 10);
  }

  private static double percent(
      List<List<OperationMix.Part>> edits, Predicate<List<OperationMix.Part>> which) {
    return 100.0 * edits.stream().filter(which).count() / edits.size();
  }
}
