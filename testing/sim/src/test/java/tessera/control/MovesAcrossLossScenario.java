package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.HalfMove;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/**
 * The shared setup for tests of moves that a loss may halve. Each edit adds a berth to its boards,
 * and has a client of its own, so the boards' states tell where it is.
 */
abstract class MovesAcrossLossScenario extends TwoSidesScenario {
  private record Sent(String berth, String client, List<String> boards, Submission submission) {}

  private final List<Sent> sent = new ArrayList<>();

  @Override
  void beginUnchecked(FleetLayout layout) {
    sent.clear();
    super.beginUnchecked(layout);
  }

  void edit(String berth, ServerId via, SimulatedBoard... boards) {
    Submission edit = submit(berth, via, boards);
    fleet.runUntil(edit::isAnswered);
    assertThat(edit.lastAnswer()).isInstanceOf(Answer.Confirmed.class);
  }

  Submission submit(String berth, ServerId via, SimulatedBoard... boards) {
    String op = "{\"op\":\"equip\",\"addBerths\":[\"" + berth + "\"]}";
    String client = berth + " " + sent.size();
    Submission edit =
        fleet
            .planner(client)
            .via(via)
            .withAttempts(1)
            .submit(Stream.of(boards).map(it -> it.part(op)).toArray(SimulatedBoard.Part[]::new));
    sent.add(
        new Sent(
            berth, client, Stream.of(boards).map(SimulatedBoard::name).sorted().toList(), edit));
    return edit;
  }

  /** Returns the names of the boards that were sent this berth and have it, in their order. */
  List<String> boardsWith(String berth) {
    return sent.stream()
        .filter(edit -> edit.berth().equals(berth))
        .flatMap(edit -> edit.boards().stream())
        .distinct()
        .sorted()
        .filter(board -> stateOf(board, SimulatedFleet.A).contains('"' + berth + '"'))
        .toList();
  }

  Report.Board show(String board, ServerId via) {
    Answer answer = ask(new Command.Describe(board), via);
    assertThat(answer).isInstanceOf(Report.Board.class);
    return (Report.Board) answer;
  }

  /**
   * Asserts that each board lists exactly those of its moves that only some of their boards have,
   * with the right boards and {@code seq}s.
   */
  void assertExactlyTheHalvesAreListed(ServerId via) {
    List<Sent> halves =
        sent.stream()
            .filter(edit -> boardsWith(edit.berth()).size() % edit.boards().size() != 0)
            .filter(edit -> edit.boards().size() > 1)
            .toList();
    for (String board : sent.stream().flatMap(edit -> edit.boards().stream()).distinct().toList()) {
      Report.Board report = show(board, via);
      List<Sent> own = halves.stream().filter(edit -> edit.boards().contains(board)).toList();
      assertThat(report.unchecked()).as("what %s leaves unchecked", board).isEmpty();
      assertThat(report.halfMoves())
          .as("the half moves of %s", board)
          .extracting(HalfMove::client)
          .containsExactlyInAnyOrderElementsOf(own.stream().map(Sent::client).toList());
      for (HalfMove half : report.halfMoves()) {
        own.stream()
            .filter(edit -> edit.client().equals(half.client()))
            .forEach(edit -> assertDescribes(half, edit, via));
      }
    }
  }

  private void assertDescribes(HalfMove half, Sent edit, ServerId via) {
    List<String> having = boardsWith(edit.berth());
    assertThat(half.appliedOn()).containsOnlyKeys(having);
    assertThat(half.missingFrom())
        .isEqualTo(edit.boards().stream().filter(board -> !having.contains(board)).toList());
    assertThat(half.unknownOn()).isEmpty();
    half.appliedOn()
        .forEach(
            (board, seq) -> {
              var page = (Answer.Edits) ask(new Request.History(board, seq - 1, 1), via);
              Event.Edit event = page.events().get(0);
              assertThat(List.of(event.seq(), event.subject(), event.client(), event.n()))
                  .isEqualTo(List.of(seq, half.subject(), half.client(), half.n()));
            });
  }

  /**
   * Heals the network, and asserts that each move is whole, absent or listed, and that each share
   * of a confirmed edit is on its board or in a kept copy.
   */
  void meet() {
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.runFor(AGES);
    assertExactlyTheHalvesAreListed(SimulatedFleet.A);
    for (Sent edit : sent) {
      edit.submission().answers().stream()
          .filter(Answer.Confirmed.class::isInstance)
          .findFirst()
          .ifPresent(confirmed -> noteAddition(edit.berth(), confirmed));
    }
    assertConfirmedEditsAreKept(SimulatedFleet.A);
  }
}
