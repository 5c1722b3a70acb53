package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.node.Machines.name;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;

/** Tests the rescue of a directory of which only excerpts are left. */
final class EveryKeeperLostTest {
  private static final List<Integer> SEEDS = List.of(1, 2, 3);
  private static final Answer CREATED = new Answer.Created(true);
  private static final List<String> BOARDS = List.of("north", "south", "west");

  private final Machines machines = new Machines(3);

  /** Servers join in turn, so that s4 lacks s13 to s16 in its excerpt, and s16 lacks s4 to s12. */
  @BeforeEach
  void found() {
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.get(1).init();
    for (int number = 4; number <= 16; number++) {
      machines.startEmpty(SEEDS, number);
      machines.awaitReady(number);
    }
    assertThat(machines.get(1).create("north", 4, 5, 6)).isEqualTo(CREATED);
    assertThat(machines.get(1).create("south", 14, 15, 16)).isEqualTo(CREATED);
    assertThat(machines.get(1).create("west", 7, 8, 9)).isEqualTo(CREATED);
    machines.runSeconds(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10, 16})
  void everyBoardIsListedAgainAndNoneIsDeniedMeanwhile(int via) {
    SEEDS.forEach(seed -> machines.get(seed).kill());
    machines.runSeconds(5);

    assertThat(machines.get(via).ask(loss(false))).isInstanceOf(Report.Rescue.class);
    assertThat(machines.get(via).node.directory().isWhole()).isFalse();
    assertThat(machines.get(via).ask(loss(true))).isInstanceOf(Report.Rescue.class);
    machines.runSeconds(7);
    BOARDS.forEach(
        board -> assertThat(machines.get(via).read(board)).isNotInstanceOf(Answer.Invalid.class));
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.await(
        "all servers are listed",
        () -> machines.get(via).node.directory().positions().size() == 16);
    machines.runSeconds(20);
    assertThat(machines.get(via).create("east", 4, 5, 6))
        .isInstanceOfSatisfying(
            Answer.Refused.class, it -> assertThat(it.message()).contains("[unlisted-servers]"));

    assertThat(machines.get(via).ask(new Command.Remove(new ServerId("unlisted-servers"))))
        .isInstanceOf(Report.Accepted.class);
    machines.awaitReady(IntStream.rangeClosed(1, 16).toArray());

    assertThat(machines.get(12).create("east", 4, 5, 6)).isEqualTo(CREATED);
    for (String board : BOARDS) {
      assertThat(machines.get(12).read(board)).isInstanceOf(Answer.Found.class);
    }
    assertThat(machines.get(12).ask(new BackupRequest.ListBoards("")))
        .isInstanceOfSatisfying(Answer.Listing.class, it -> assertThat(it.boards()).hasSize(4));
  }

  @Test
  void serversThatAreDownAreAwaitedThoughOnlyOtherExcerptsListThem() {
    IntStream.of(1, 2, 3, 14, 15, 16).forEach(number -> machines.get(number).kill());
    machines.runSeconds(5);
    assertThat(machines.get(4).ask(loss(true))).isInstanceOf(Report.Rescue.class);
    machines.await(
        "all servers are listed", () -> machines.get(4).node.directory().positions().size() == 16);
    machines.runSeconds(10);
    machines.get(4).ask(new Command.Remove(new ServerId("unlisted-servers")));
    machines.runSeconds(10);
    assertThat(machines.get(4).read("south")).isInstanceOf(Answer.Refused.class);

    machines.restart(14, 15, 16);

    machines.await("south is back", () -> machines.get(4).read("south") instanceof Answer.Found);
  }

  @Test
  void aDirectoryThatWorksIsLeftAlone() {
    assertThat(machines.get(4).ask(loss(true))).isInstanceOf(Answer.Invalid.class);

    assertThat(machines.get(4).node.directory().isWhole()).isFalse();
  }

  private static Command loss(boolean isConfirmed) {
    return new Command.AcceptLoss(List.of(name(1), name(2), name(3)), ".directory", isConfirmed);
  }
}
