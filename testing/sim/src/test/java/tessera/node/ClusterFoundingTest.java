package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

class ClusterFoundingTest {
  @Test
  void noServerFoundsAClusterByItself() {
    var fleet = SimulatedFleet.withSeed(1);

    fleet.runFor(Duration.ofSeconds(20));

    assertThat(fleet.directory().replicas()).isEmpty();
    assertThat(fleet.server(A).isReady()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 9})
  void initThroughAServerThatIsNoSeedRegistersEverySeed(int seeds) {
    var fleet = SimulatedFleet.withSeed(2, FleetLayout.of(seeds + 1).withSeeds(seeds));
    ServerId outsider = fleet.serverIds().get(seeds);

    assertThat(init(fleet, outsider)).isEqualTo(new Answer.Created(true));

    assertThat(fleet.server(outsider).listedServers())
        .map(Service.ServerInfo::id)
        .containsAll(fleet.directory().roster());
  }

  @Test
  void initSaysWhomItWaitsFor() {
    var fleet = SimulatedFleet.withSeed(3);
    fleet.crash(C);

    assertThat(init(fleet, A))
        .isInstanceOfSatisfying(
            Answer.Refused.class, refused -> assertThat(refused.message()).contains("10.0.0.3"));

    fleet.restart(C);
    assertThat(init(fleet, A)).isEqualTo(new Answer.Created(true));
  }

  @Test
  void ofSeveralInitsAtOnceOneFoundsTheCluster() {
    var fleet = SimulatedFleet.withSeed(4, FleetLayout.of(4));

    List<Submission> inits = Stream.of(A, B, C, D).map(server -> sendInit(fleet, server)).toList();
    fleet.runUntil(() -> inits.stream().allMatch(Submission::isAnswered));

    assertThat(inits)
        .map(Submission::lastAnswer)
        .containsOnlyOnce(new Answer.Created(true))
        .hasOnlyElementsOfType(Answer.Created.class);
  }

  @Test
  void initOnAWipedSeedChangesNothing() {
    var fleet = SimulatedFleet.withSeed(5);
    var board = fleet.createBoard("north", A, B, C);

    fleet.wipe(A);
    fleet.restart(A);

    assertThat(init(fleet, A)).isEqualTo(new Answer.Created(false));
    assertThat(fleet.server(A).placement().next()).containsOnlyKeys(board.name());
  }

  @Test
  void twoWipedSeedsDoNotFoundTheClusterAgain() {
    var fleet = SimulatedFleet.withSeed(6);
    fleet.foundCluster();

    fleet.wipe(A, B);
    fleet.restart(A, B, C);

    assertThat(init(fleet, A)).isNotEqualTo(new Answer.Created(true));
  }

  @Test
  void theDirectoryStaysOnASeedThatIsSlowToRegister() {
    var fleet = SimulatedFleet.withSeed(7, FleetLayout.of(5));
    fleet.requestInit();
    fleet.runUntil(() -> fleet.directory().hasView(A, B, C));

    fleet.pause(B);
    fleet.runFor(Duration.ofSeconds(5));
    fleet.resume(B);
    fleet.foundCluster();
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(fleet.directory().roster()).containsExactly(A, B, C);
  }

  @Test
  void aSeedThatDiesBeforeItRegistersIsReplacedInTheEnd() {
    long replaceAfterNanos = Duration.ofSeconds(10).toNanos();
    var settings = new FleetSettings(replaceAfterNanos, replaceAfterNanos);
    var fleet = SimulatedFleet.withSeed(8, FleetLayout.of(4).with(settings));
    fleet.requestInit();
    fleet.runUntil(() -> fleet.directory().hasView(A, B, C));

    fleet.crash(B);

    fleet.runUntil(() -> fleet.directory().roster().equals(List.of(A, C, D)));
  }

  private static Answer init(SimulatedFleet fleet, ServerId server) {
    Submission init = sendInit(fleet, server);
    fleet.runUntil(init::isAnswered);
    return init.lastAnswer();
  }

  private static Submission sendInit(SimulatedFleet fleet, ServerId server) {
    return fleet
        .planner("admin")
        .withTimeout(Duration.ofSeconds(5))
        .withAttempts(1)
        .send(new Request.FoundCluster(), server);
  }
}
