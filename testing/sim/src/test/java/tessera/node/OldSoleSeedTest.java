package tessera.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.node.Machines.name;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.Service;
import tessera.directory.DirectoryApp;
import tessera.group.api.SetAsideCopy;
import tessera.sim.world.SimulatedDisk;

/**
 * Six servers have one seed, s1, which comes back on a disk from before the directory grew. An
 * operator vouches for it by mistake.
 */
final class OldSoleSeedTest {
  private static final Answer CREATED = new Answer.Created(true);
  private static final int[] ALL = {1, 2, 3, 4, 5, 6};

  private Machines machines = new Machines();

  @Test
  void itFoundsNothingBesideServersThatKnowTheLaterRoster() {
    SimulatedDisk.Image alone = foundAndGrow();
    assertThat(machines.get(4).create("north", 4, 5, 6)).isEqualTo(CREATED);
    machines.cutOff(2, 3);
    machines.restartOn(alone, 1);
    vouchForSeed();
    machines.runSeconds(5);

    for (int attempt = 0; attempt < 4; attempt++) {
      assertThat(machines.get(1).create("south", 1, 4, 5)).isInstanceOf(Answer.Refused.class);
    }
    assertThat(machines.get(1).read("north")).isNotInstanceOf(Answer.Invalid.class);

    machines.heal();
    assertRejoined();
    assertThat(machines.get(2).create("east", 4, 5, 6)).isEqualTo(CREATED);
    assertReadEverywhere("east");
  }

  /** With a dozen boards of its own, the old directory has a higher seq than the real one. */
  @ParameterizedTest
  @ValueSource(strings = {"idle", "a dozen boards", "a dozen boards, restart", "drained"})
  void itRejoinsWithoutStoppingAfterItHasWorkedAlone(String story) {
    SimulatedDisk.Image alone = foundAndGrow();
    boolean isDrained = story.equals("drained");
    assertThat(machines.get(4).create("north", isDrained ? 4 : 1, 5, 6)).isEqualTo(CREATED);
    if (isDrained) {
      assertThat(machines.get(4).ask(new Command.Drain(name(1)))).isInstanceOf(Report.class);
      machines.await(
          "s1 is empty", () -> machines.get(4).node.directory().replicasOn(name(1)) == 0);
    }
    machines.cutOff(1);
    machines.restartOn(alone, 1);
    vouchForSeed();
    machines.awaitReady(1);
    for (int board = 0; story.contains("dozen") && board < 12; board++) {
      machines.get(1).create("stray" + board, 1, 4, 5);
    }
    if (story.endsWith("restart")) {
      machines.cutOff(2, 3);
      machines.await("the old log is set aside", () -> directoriesSetAside() == 1);
      machines.runSeconds(1);
      machines.restart(1);
    }

    machines.heal();
    machines.runSeconds(10);

    assertRejoined();
    assertThat(machines.get(1).node.directory().board("stray0")).isNull();
    assertThat(keptCopiesSeenBy(2)).isEmpty();
    assertThat(machines.get(1).create("east", isDrained ? 6 : 1, 4, 5)).isEqualTo(CREATED);
    assertReadEverywhere("east");
  }

  @Test
  void aSoundSoleSeedKeepsItsLogThroughRestartsWhileTheDirectoryGrows() {
    found();
    assertThat(machines.get(4).create("north", 4, 5, 6)).isEqualTo(CREATED);
    machines.restart(1);
    vouchForSeed();
    machines.awaitReady(ALL);
    resizeDirectory();
    for (int restarts = 0; restarts < 5; restarts++) {
      machines.restart(1);
      vouchForSeed();
      machines.runSeconds(restarts);
    }

    machines.awaitReady(ALL);
    assertThat(directoriesSetAside()).isZero();
    assertReadEverywhere("north");
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 5", "6, 2, 5", "2, 3, 6"})
  void aLaterBoardIsNotMistakenForOneThatTheOldDiskMade(int first, int second, int third) {
    makeSouthBesideStaleServers();

    assertThat(machines.get(2).create("east", first, second, third)).isEqualTo(CREATED);

    assertReadEverywhere("east");
    for (int number : ALL) {
      var events = new ArrayList<Event>();
      Service service = machines.get(number).node.service();
      service.watch("east", OptionalLong.empty(), false, unused -> {}, events::add);
      machines.await("the watch begins", () -> !events.isEmpty());
      assertThat(events.get(0))
          .isInstanceOfSatisfying(
              Event.Snapshot.class, snapshot -> assertThat(snapshot.board()).isEqualTo("east"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"unused", "another board's", "a deleted board's"})
  void aBoardThatItMadeBesideServersThatMissedTheGrowthBecomesAKeptCopy(String itsGroupNumber) {
    SimulatedDisk.Image alone = growWithoutTwoServers();
    if (!itsGroupNumber.equals("unused")) {
      assertThat(machines.get(2).create("north", 2, 3, 6)).isEqualTo(CREATED);
    }
    if (itsGroupNumber.equals("a deleted board's")) {
      assertThat(machines.get(2).ask(new Command.Delete("north"))).isInstanceOf(Report.class);
    }

    makeSouthOnAndMeet(alone);

    for (int number : ALL) {
      assertThat(machines.get(number).read("south")).isInstanceOf(Answer.Invalid.class);
    }
    assertThatTheStrayEditIsKept();
    assertThat(machines.get(2).create("east", 1, 4, 5)).isEqualTo(CREATED);
    assertThat(machines.get(4).book("east", "later")).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void soDoesOneThatHasTheNameAndTheNumberOfARealBoard() {
    SimulatedDisk.Image alone = growWithoutTwoServers();
    assertThat(machines.get(2).create("south", 2, 3, 6)).isEqualTo(CREATED);
    assertThat(machines.get(2).book("south", "real")).isInstanceOf(Answer.Confirmed.class);

    makeSouthOnAndMeet(alone);

    assertThatTheRealSouthGoesOn();
  }

  @Test
  void soDoesItIfTheRealBoardHasChangedItsRoster() {
    SimulatedDisk.Image alone = growWithoutTwoServers();
    assertThat(machines.get(2).create("south", 2, 3, 6)).isEqualTo(CREATED);
    assertThat(machines.get(2).book("south", "real")).isInstanceOf(Answer.Confirmed.class);
    machines.startEmpty(List.of(1), 7);
    machines.awaitReady(7);
    assertThat(machines.get(2).ask(new Command.Drain(name(6)))).isInstanceOf(Report.class);
    machines.await("s6 is empty", () -> machines.get(2).node.directory().replicasOn(name(6)) == 0);

    makeSouthOnAndMeet(alone);

    assertThatTheRealSouthGoesOn();
  }

  /** The real board is older than the growth, and shares two servers with the other. */
  @ParameterizedTest
  @CsvSource({"2, 3, 4, false", "1, 2, 3, false", "2, 3, 4, true", "1, 2, 3, true"})
  void theTwoBoardsNeverMixOnServersThatHoldBoth(
      int first, int second, int third, boolean hasSeedRestarted) {
    SimulatedDisk.Image alone = found();
    if (hasSeedRestarted) {
      machines.restart(1);
      vouchForSeed();
      machines.awaitReady(ALL);
    }
    machines.cutOff(4, 5);
    assertThat(machines.get(2).create("south", first, second, third)).isEqualTo(CREATED);
    assertThat(machines.get(2).book("south", "real")).isInstanceOf(Answer.Confirmed.class);
    resizeDirectory();
    machines.await("it has grown", () -> machines.get(6).node.directory().roster().size() == 3);
    machines.cutOff(1, 4, 5);
    machines.restartOn(alone, 1);
    vouchForSeed();
    machines.awaitReady(1, 4, 5);
    assertThat(machines.get(4).create("south", 1, 2, 4)).isEqualTo(CREATED);
    assertThat(machines.get(4).book("south", "stray")).isInstanceOf(Answer.Confirmed.class);

    machines.heal();
    machines.runSeconds(20);

    assertThatTheStrayEditIsKept();
    assertThatTheRealSouthGoesOn();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRealBoardThatTheOldDiskLacksSurvivesOnServersThatFollowIt(boolean isEdited) {
    SimulatedDisk.Image alone = found();
    assertThat(machines.get(4).create("north", 4, 5, 6)).isEqualTo(CREATED);
    if (isEdited) {
      assertThat(machines.get(4).book("north", "real")).isInstanceOf(Answer.Confirmed.class);
    }
    machines.cutOff(4, 5);
    resizeDirectory();
    machines.await("it has grown", () -> machines.get(6).node.directory().roster().size() == 3);
    machines.cutOff(1, 4, 5);
    machines.restartOn(alone, 1);
    vouchForSeed();
    machines.runSeconds(10);
    while (!machines.get(1).lastWords.isEmpty()) {
      machines.restart(1); // A mirror that is ahead of it has listed its former process.
      vouchForSeed();
      machines.runSeconds(10);
    }
    machines.awaitReady(1);
    for (int board = 0; board < 5; board++) {
      machines.get(1).create("stray" + board, 1, 4, 5);
    }
    machines.await("s4 follows it", () -> machines.get(4).node.directory().board("north") == null);
    machines.runSeconds(5);

    machines.heal();
    machines.runSeconds(20);

    assertRejoined();
    assertThat(stateOf("north", 2).contains("real")).isEqualTo(isEdited);
    assertThat(keptCopiesSeenBy(2)).noneMatch(copy -> copy.original().equals("north"));
  }

  /** With twenty boards more, the excerpts are ahead of the real directory. */
  @ParameterizedTest
  @CsvSource({"0, false", "20, false", "0, true", "20, true"})
  void serversWithExcerptsKeepTheirCopiesUnasked(int moreBoards, boolean restarts) {
    machines = new Machines(2);
    SimulatedDisk.Image alone = found();
    machines.cutOff(4, 5);
    resizeDirectory();
    machines.await("it has grown", () -> machines.get(6).node.directory().roster().size() == 3);
    assertThat(machines.get(2).create("south", 2, 3, 6)).isEqualTo(CREATED);
    assertThat(machines.get(2).book("south", "real")).isInstanceOf(Answer.Confirmed.class);
    machines.cutOff(1, 4, 5);
    machines.restartOn(alone, 1);
    vouchForSeed();
    machines.runSeconds(30);
    assertThat(machines.get(1).create("south", 4, 5, 6)).isEqualTo(CREATED);
    assertThat(machines.get(4).book("south", "stray")).isInstanceOf(Answer.Confirmed.class);
    for (int board = 0; board < moreBoards; board++) {
      assertThat(machines.get(1).create("stray" + board, 1, 4, 5)).isEqualTo(CREATED);
    }
    assertThat(machines.get(4).node.directory().isWhole()).isFalse();
    assertThat(machines.get(5).node.directory().isWhole()).isFalse();

    machines.heal();
    if (restarts) {
      machines.restart(4);
      machines.restart(5);
    }
    machines.runSeconds(40);

    for (int number : ALL) {
      assertThat(machines.get(number).lastWords).isEmpty();
    }
    assertThat(keptCopiesSeenBy(2))
        .filteredOn(copy -> copy.original().equals("south"))
        .filteredOn(copy -> stateOf(copy.board(), 2).contains("stray"))
        .hasSizeGreaterThanOrEqualTo(2);
    for (int number : ALL) {
      assertThat(stateOf("south", number)).contains("real").doesNotContain("stray");
    }
  }

  @Test
  void aBoardThatWasDeletedWhileAServerMissedTheGrowthLeavesNoKeptCopy() {
    found();
    assertThat(machines.get(1).create("south", 4, 5, 6)).isEqualTo(CREATED);
    assertThat(machines.get(4).book("south", "call")).isInstanceOf(Answer.Confirmed.class);
    machines.runSeconds(2);
    machines.get(4).kill();
    resizeDirectory();
    awaitGrowth(1, 2, 3);
    assertThat(machines.get(2).ask(new Command.Delete("south"))).isInstanceOf(Report.class);
    machines.runSeconds(5);

    machines.restart(4);
    machines.runSeconds(20);

    machines.awaitReady(ALL);
    assertThat(keptCopiesSeenBy(2)).isEmpty();
  }

  @Test
  void serversThatFollowedTheOldDiskBeyondTheDirectoryFindTheRealBoards() {
    SimulatedDisk.Image alone = found();
    machines.cutOff(4, 5);
    resizeDirectory();
    awaitGrowth(1, 2, 3, 6);
    assertThat(machines.get(2).create("north", 2, 3, 6)).isEqualTo(CREATED);
    machines.cutOff(1, 4, 5);
    machines.restartOn(alone, 1);
    vouchForSeed();
    machines.awaitReady(1, 4, 5);
    machines.restart(5);
    machines.awaitReady(5);
    for (int board = 0; board < 20; board++) {
      assertThat(machines.get(1).create("stray" + board, 1, 4, 5)).isEqualTo(CREATED);
    }

    machines.heal();
    machines.runSeconds(10);

    assertRejoined();
  }

  /** The old directory makes s4 a keeper, and the real one does not. */
  @Test
  void aDisownedMirrorIsReplacedThoughItsServerIsNoKeeper() {
    machines = new Machines(2);
    SimulatedDisk.Image alone = found();
    machines.cutOff(4, 5);
    resizeDirectory();
    machines.await("it has grown", () -> machines.get(6).node.directory().roster().size() == 3);
    assertThat(machines.get(2).create("north", 2, 3, 6)).isEqualTo(CREATED);
    machines.cutOff(1, 4, 5);
    machines.restartOn(alone, 1);
    vouchForSeed();
    machines.runSeconds(30);
    for (int absent : List.of(2, 3, 6)) {
      assertThat(machines.get(1).ask(new Command.Remove(name(absent)))).isInstanceOf(Report.class);
    }
    machines.await("s4 is a keeper", () -> machines.get(4).node.directory().isWhole());
    for (int board = 0; board < 20; board++) {
      assertThat(machines.get(1).create("stray" + board, 1, 4, 5)).isEqualTo(CREATED);
    }

    machines.heal();
    machines.runSeconds(30);

    machines.awaitReady(1, 4);
    assertThat(machines.get(4).read("north")).isInstanceOf(Answer.Found.class);
    assertThat(machines.get(4).node.directory().isWhole()).isFalse();
  }

  /** No old disk is involved. The process has merely slept through the growth. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplacedProcessThatMissedTheGrowthStops(boolean holdsABoard) {
    found();
    assertThat(machines.get(1).create("north", holdsABoard ? 4 : 2, 5, 6)).isEqualTo(CREATED);
    machines.runSeconds(2);
    machines.get(4).setFrozen(true);
    machines.startNamesake(List.of(1), 7, 4);
    machines.awaitReady(7);
    resizeDirectory();
    machines.await("it has grown", () -> machines.get(7).node.directory().roster().size() == 3);
    machines.runSeconds(2);

    machines.get(4).setFrozen(false);
    machines.runSeconds(5);

    assertThat(machines.get(4).lastWords).singleElement().asString().contains("name");
    assertThat(machines.get(7).isReady()).isTrue();
    assertThat(machines.get(7).book("north", "later")).isInstanceOf(Answer.Confirmed.class);
  }

  private void makeSouthOnAndMeet(SimulatedDisk.Image alone) {
    makeSouthOn(alone);
    assertThat(machines.get(4).book("south", "stray")).isInstanceOf(Answer.Confirmed.class);
    machines.heal();
    machines.runSeconds(20);
    machines.awaitReady(ALL);
  }

  private void assertThatTheRealSouthGoesOn() {
    for (int number : ALL) {
      assertThat(stateOf("south", number)).contains("real").doesNotContain("stray");
    }
    assertThatTheStrayEditIsKept();
  }

  private void assertThatTheStrayEditIsKept() {
    for (int number : ALL) {
      assertThat(keptCopiesSeenBy(number))
          .allMatch(copy -> copy.original().equals("south"))
          .anyMatch(copy -> stateOf(copy.board(), number).contains("stray"));
    }
  }

  private String stateOf(String board, int number) {
    Answer answer = machines.get(number).read(board);
    assertThat(answer).as("%s through s%d", board, number).isInstanceOf(Answer.Found.class);
    return new String(((Answer.Found) answer).snapshot().stateJson(), UTF_8);
  }

  private List<Report.KeptCopy> keptCopiesSeenBy(int number) {
    return ((Report.Fleet) machines.get(number).ask(new Command.Status())).keptCopies();
  }

  private void makeSouthBesideStaleServers() {
    makeSouthOn(growWithoutTwoServers());
    machines.heal();
    machines.runSeconds(10);
    machines.awaitReady(ALL);
  }

  private SimulatedDisk.Image growWithoutTwoServers() {
    SimulatedDisk.Image alone = found();
    machines.cutOff(4, 5);
    resizeDirectory();
    awaitGrowth(1, 2, 3, 6);
    return alone;
  }

  private void makeSouthOn(SimulatedDisk.Image alone) {
    machines.cutOff(1, 4, 5);
    machines.restartOn(alone, 1);
    vouchForSeed();
    machines.awaitReady(1, 4, 5);
    assertThat(machines.get(1).create("south", 1, 4, 5)).isEqualTo(CREATED);
  }

  /** Returns a copy of the seed's disk from when it was the directory's only member. */
  private SimulatedDisk.Image found() {
    machines.startEmpty(List.of(1), 1);
    assertThat(machines.get(1).init()).isEqualTo(CREATED);
    machines.restart(1); // The process that has founded the directory would grow it at once.
    vouchForSeed();
    machines.startEmpty(List.of(1), 2, 3, 4, 5, 6);
    machines.awaitReady(ALL);
    machines.runSeconds(1);
    return machines.get(1).copyDisk();
  }

  private SimulatedDisk.Image foundAndGrow() {
    SimulatedDisk.Image alone = found();
    resizeDirectory();
    awaitGrowth(ALL);
    return alone;
  }

  private void vouchForSeed() {
    requireNonNull(machines.get(1).node.boards().get(DirectoryApp.GROUP)).group().vouch();
  }

  private void resizeDirectory() {
    var resize = new Command.Resize(DirectoryApp.NAME, 3);
    assertThat(machines.get(1).ask(resize)).isInstanceOf(Report.class);
  }

  private void awaitGrowth(int... numbers) {
    machines.await(
        "the directory has grown",
        () ->
            IntStream.of(numbers)
                .allMatch(number -> machines.get(number).node.directory().roster().size() == 3));
    assertThat(machines.get(1).node.directory().roster().servers())
        .containsOnly(name(1), name(2), name(3));
  }

  private long directoriesSetAside() {
    return SetAsideCopy.allIn(machines.get(1).node.stack().log()).stream()
        .filter(copy -> copy.group().equals(DirectoryApp.GROUP))
        .count();
  }

  private void assertRejoined() {
    assertThat(machines.get(1).lastWords).isEmpty();
    machines.awaitReady(ALL);
    assertThat(directoriesSetAside()).isEqualTo(1);
    assertReadEverywhere("north");
  }

  private void assertReadEverywhere(String board) {
    for (int number : ALL) {
      assertThat(machines.get(number).read(board))
          .as("%s through s%d", board, number)
          .isInstanceOf(Answer.Found.class);
    }
  }
}
