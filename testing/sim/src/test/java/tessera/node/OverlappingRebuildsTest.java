package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static tessera.node.Machines.name;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Reply;
import tessera.api.Report;
import tessera.base.Member;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/** Tests rebuilds of the directory through two servers that know different parts of the fleet. */
class OverlappingRebuildsTest {
  private static final List<Integer> SEEDS = List.of(1, 2, 3);
  private static final Command REBUILD =
      new Command.AcceptLoss(List.of(name(1), name(2), name(3)), ".directory", true);

  @Test
  void onlyOneGoesOnIfOneServerMissedTheJoiningOfTheFirstByName() {
    Machines machines = found(new Machines(), 7);
    machines.get(7).kill();
    machines.startEmpty(SEEDS, 10);
    machines.awaitReady(10);
    machines.runSeconds(2);
    SEEDS.forEach(seed -> machines.get(seed).kill());
    machines.restart(7);
    machines.runSeconds(15);

    assertThat(rebuildsThrough(machines, REBUILD, 5, 7)).isOne();
  }

  /** The others restart after s5 has surveyed them and s7 has rebuilt, and before s5 asks them. */
  @ParameterizedTest
  @ValueSource(ints = {50, 400, 800})
  void onlyOneGoesOnIfAllTheOthersRestartBetweenTheCommands(int longerMillis) {
    Machines machines = found(new Machines(), 7);
    SEEDS.forEach(seed -> machines.get(seed).kill());
    machines.runSeconds(5);
    var answers = new ArrayList<Answer>();
    Consumer<Reply> restartOthers =
        reply -> {
          answers.add(reply.answer());
          machines.restart(4, 6);
        };

    // A longer timeout makes the survey wait longer for the lost servers.
    machines.get(7).node.service().submit(REBUILD, 4_000, restartOthers);
    machines
        .get(5)
        .node
        .service()
        .submit(REBUILD, 4_000 + longerMillis, it -> answers.add(it.answer()));
    machines.await("s5 has answered", () -> answers.size() == 2);
    if (answers.stream().noneMatch(Report.Rescue.class::isInstance)) {
      // s7 gave way to s5, whose claim the restart interrupted. That must not block the loser.
      machines.runSeconds(3);
      answers.add(machines.get(7).ask(REBUILD));
    }

    assertThat(answers).filteredOn(Report.Rescue.class::isInstance).hasSize(1);
  }

  @Test
  void onlyOneGoesOnIfTheirExcerptsShareNoServerThatIsLeft() {
    Machines machines = found(new Machines(3), 16);
    SEEDS.forEach(seed -> machines.get(seed).kill());
    machines.runSeconds(5);

    assertThat(rebuildsThrough(machines, REBUILD, 4, 16)).isOne();
  }

  @Test
  void aServerThatIsDownAndThatOnlyOtherExcerptsListDoesNotHoldItUp() {
    Machines machines = found(new Machines(3), 16);
    IntStream.of(1, 2, 3, 14).forEach(number -> machines.get(number).kill());
    machines.runSeconds(5);

    assertThat(rebuildsThrough(machines, REBUILD, 4)).isOne();
  }

  /**
   * Both commands name every server that is lost, and s4 and s16 have never heard of each other.
   * Nothing can keep both from succeeding.
   */
  @Test
  void twoRebuildsThatNoServerLinksGetTwoIdsAndAtMostOneServesOnceTheyMeet() {
    Machines machines = found(new Machines(3), 16);
    int[] lost = IntStream.rangeClosed(1, 15).filter(number -> number != 4).toArray();
    IntStream.of(lost).forEach(number -> machines.get(number).kill());
    machines.runSeconds(5);
    var loss =
        new Command.AcceptLoss(
            IntStream.of(lost).mapToObj(Machines::name).toList(), ".directory", true);

    assertThat(rebuildsThrough(machines, loss, 4, 16)).isEqualTo(2);
    assertThat(machines.get(4).cluster()).isNotEqualTo(machines.get(16).cluster());

    // s10 tells the first directory of s16.
    machines.restart(10);
    machines.runSeconds(10);
    var adoption = new Command.AdoptServers(List.of(name(10)), false, true);
    assertThat(machines.get(4).ask(adoption)).isInstanceOf(Report.Adoption.class);
    machines.runSeconds(30);

    assertThat(machines.get(16).ask(new Command.Status()))
        .isInstanceOfSatisfying(
            Report.Fleet.class, status -> assertThat(status.fenced()).contains(name(16)));
  }

  /** Two directories give one number to two boards, and a server may hear of both. */
  @Test
  void aFoundingUnderTheNumberOfAnotherRostersReplicaIsIgnored() {
    Machines machines = found(new Machines(), 7);
    var group = new GroupId(99);
    var groups = machines.get(4).node.stack().groups();
    Member self = machines.get(4).node.self();
    groups.foundUnanimously(
        group, new Roster(List.of(name(4), name(5), name(6), name(7), name(1))));

    groups.found(
        group,
        new Roster(List.of(name(4), name(5), name(2))),
        List.of(self, machines.get(5).node.self()));

    assertThatNoException().isThrownBy(() -> machines.runSeconds(3));
    assertThat(machines.get(4).isReady()).isTrue();
  }

  private static Machines found(Machines machines, int count) {
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.get(1).init();
    for (int number = 4; number <= count; number++) {
      machines.startEmpty(SEEDS, number);
      machines.awaitReady(number);
    }
    machines.runSeconds(1);
    return machines;
  }

  private static long rebuildsThrough(Machines machines, Command loss, int... vias) {
    var answers = new ArrayList<Answer>();
    for (int via : vias) {
      machines.get(via).node.service().submit(loss, 5_000, it -> answers.add(it.answer()));
    }
    machines.await("all are answered", () -> answers.size() == vias.length);
    return answers.stream().filter(Report.Rescue.class::isInstance).count();
  }
}
