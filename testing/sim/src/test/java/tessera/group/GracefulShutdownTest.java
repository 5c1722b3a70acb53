package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.VIEWS_INSTALLED;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.node.GracefulShutdown;
import tessera.sim.fleet.SimulatedFleet;

/** Tests what a server waits for when it is told to stop. */
final class GracefulShutdownTest extends GroupScenario {
  private static final Duration PROMPTLY = ofMillis(500);

  @Test
  void theTokenLeavesFirstSoNoViewChanges() {
    begin(THREE);
    long views = count(E, VIEWS_INSTALLED);

    assertThat(timeToStop(D)).isLessThan(PROMPTLY);

    assertThat(timeOf(() -> confirmVia(E))).isLessThan(MOMENT);
    fleet.runFor(AGES);
    assertThat(count(E, VIEWS_INSTALLED)).isEqualTo(views);
    recover();
  }

  /** In a rolling restart, the two servers before this one may both still be warming up. */
  @Test
  void theTokenGoesToASlowMemberIfThereIsNoOther() {
    begin(THREE);
    confirmVia(D);
    List.of(E, F).forEach(fleet::pause);
    fleet.runFor(ofSeconds(1));
    List.of(E, F).forEach(fleet::resume);
    fleet.runFor(ofSeconds(1));
    assertThat(List.of(E, F)).allMatch(it -> fleet.server(it).metric("slow") == 1);
    assertThat(board.hasSequencer(D)).isTrue();
    long views = count(E, VIEWS_INSTALLED);

    assertThat(timeToStop(D)).isLessThan(PROMPTLY);

    assertThat(timeOf(() -> confirmVia(E))).isLessThan(MOMENT);
    assertThat(count(E, VIEWS_INSTALLED)).isEqualTo(views);
    recover();
  }

  @Test
  void aFollowerThatIsNotYetBackInTheViewIsWaitedFor() {
    begin(THREE);
    keepOutOfTheView(F);
    terminate(E);

    fleet.runFor(AGES);
    assertThat(fleet.server(E).isUp()).isTrue();
    assertThat(timeOf(() -> confirmVia(D))).isLessThan(MOMENT);

    network.heal();
    fleet.runUntil(() -> !fleet.server(E).isUp());
    assertThat(timeOf(() -> confirmVia(D))).isLessThan(MOMENT);
    recover();
  }

  @Test
  void butNotForEver() {
    begin(THREE);
    keepOutOfTheView(F);

    Duration patience = Duration.ofNanos(GracefulShutdown.PATIENCE_NANOS);
    assertThat(timeToStop(E)).isBetween(patience, patience.plus(PROMPTLY));
    recover();
  }

  @Test
  void aDeadMemberIsNotWaitedFor() {
    begin(THREE);
    fleet.crash(F);
    fleet.runFor(ofSeconds(1));

    assertThat(timeToStop(D)).isLessThan(PROMPTLY);
    recover();
  }

  @Test
  void serversThatAllStopDoNotWaitForEachOther() {
    begin(THREE);
    confirmVia(D);

    assertThat(timeToStop(D, E, F)).isLessThan(ofSeconds(1));
    recover();
  }

  @Test
  void aStopUnderLoadLeavesEveryConfirmedEditSealedInTheSegments() {
    fleet = new SimulatedFleet(SimulatedFleet.worldWithFrontLogs(7), THREE);
    board = fleet.createBoard("north-quay", D, E, F);
    List<ServerId> members = List.of(D, E, F);
    confirmManyVia(D, 20);
    submitVia(D);

    timeToStop(D, E, F);

    for (ServerId server : members) {
      fleet.server(server).folder().front().orElseThrow().wipe();
      fleet.server(server).disk().flipBitInLastWrite();
    }
    members.forEach(fleet::restart);
    confirmVia(E);
  }

  @Test
  void aTakerThatDiesWithThePassIsReplacedBeforeTheLeaverGoes() {
    begin(FIVE);
    terminate(D);
    fleet.runUntil(() -> hasLoggedAsSequencer(D, E));
    fleet.crash(E);

    fleet.runUntil(() -> !fleet.server(D).isUp());

    assertThat(timeOf(() -> confirmVia(F))).isLessThan(MOMENT);
    recover();
  }

  /** It restarts and meets the other follower, but not the sequencer, who would let it in. */
  private void keepOutOfTheView(ServerId follower) {
    fleet.restart(follower);
    network.cut(D, follower);
    fleet.runFor(ofSeconds(1));
  }

  private void terminate(ServerId server) {
    fleet.server(server).terminate(0, () -> {});
  }

  private Duration timeToStop(ServerId... servers) {
    List<ServerId> all = List.of(servers);
    all.forEach(this::terminate);
    return timeOf(
        () -> fleet.runUntil(() -> all.stream().noneMatch(id -> fleet.server(id).isUp())));
  }
}
