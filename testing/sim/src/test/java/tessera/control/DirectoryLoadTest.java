package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/**
 * Tests that neither the fleet nor its clients can overload the directory, which A, B and C hold.
 */
class DirectoryLoadTest extends FleetScenario {
  private static final Duration SECOND = Duration.ofSeconds(1);

  @Test
  void serversThatWaitForInitMonitorNoSeedAndAskLessOftenTheMoreTheyAre() {
    fleet = SimulatedFleet.withSeed(1, FleetLayout.of(26));
    List<ServerId> waiting = fleet.serverIds().subList(3, 26);
    fleet.runFor(SECOND);

    long before = sum("requests_forwarded_total", waiting);
    fleet.runFor(SECOND.multipliedBy(2));

    assertThat(sum("neighbours", waiting)).isZero();
    // Each of three seeds gives out 40 turns a second.
    assertThat(sum("requests_forwarded_total", waiting) - before).isBetween(23L, 3 * 40 * 2 + 23L);
    fleet.foundCluster();
    await(() -> sum("ready", waiting) == 23);
  }

  @Test
  void forwardedEditsStartHeartbeatsToOneMemberOnly() {
    beginWithAllReady(2);
    var board = fleet.createBoard("north", D, E, F, G, H);
    fleet.runFor(SECOND.multipliedBy(2));
    long before = fleet.server(A).metric("neighbours");

    keepEditing(board, A);
    fleet.runFor(SECOND);
    long fewest = Long.MAX_VALUE;
    // A ping monitors its target for one round trip, so one reading may be higher.
    for (int i = 0; i < 5; i++) {
      fleet.runFor(Duration.ofMillis(70));
      fewest = Math.min(fewest, fleet.server(A).metric("neighbours"));
    }

    assertThat(fewest).isLessThanOrEqualTo(before + 1);
    assertNoEditFailed();
  }

  @Test
  void aServerWithAnExcerptRegistersThroughItsKeeper() {
    begin(3, 9, 6, G, H, I);
    await(() -> sum("ready", List.of(D, E, F)) == 3);
    fleet.restart(G);
    await(() -> sum("ready", List.of(G)) == 1);
    fleet.runFor(SECOND.multipliedBy(2));

    Stream.of(A, B, C).forEach(member -> fleet.network().cut(G, member));
    fleet.restart(G);

    await(() -> sum("ready", List.of(G)) == 1);
  }

  @Test
  void aBoardIsNotFoundedAgainBecauseTheDirectoryIsSlowToHearOfIt() {
    beginWithAllReady(4);
    fleet.network().hold(E, D);
    fleet.network().hold(F, D);
    var board = fleet.requestBoard("north", 3, List.of(D, E, F));
    Submission put = send(create("north", D, E, F), G);
    fleet.runUntil(() -> sum("replicas", List.of(D, E, F)) == 3);

    for (ServerId founder : List.of(D, E, F)) {
      Stream.of(A, B, C).forEach(member -> fleet.network().cut(founder, member));
    }
    fleet.network().repair(D, E);
    fleet.network().repair(D, F);
    fleet.runFor(Duration.ofSeconds(15));
    assertThat(put.lastAnswer()).isNotInstanceOf(Answer.Created.class);

    assertThat(sum("foundings_given_up_total", List.of(G))).isZero();
    fleet.heal();
    fleet.runUntil(board::isCreated);
  }

  @Test
  void refusedEditsDoNotEachCostTheDirectoryABarrier() {
    beginWithAllReady(5);
    var board = fleet.createBoard("north", D, E, F);
    fleet.crash(E, F);
    fleet.runFor(SECOND.multipliedBy(2));
    long before = sum("directory_requests_total", List.of(G));

    keepEditing(board, G);
    fleet.runFor(SECOND.multipliedBy(2));
    stopEditing();

    assertThat(edits)
        .hasSizeGreaterThan(90)
        .allMatch(edit -> edit.lastAnswer() instanceof Answer.Refused);
    assertThat(sum("directory_requests_total", List.of(G)) - before).isLessThanOrEqualTo(3);
  }

  @Test
  void aKeeperHasOnlyItsShareOfFoundingsUnderWayAndTheRestWait() {
    beginWithAllReady(6);
    long before = sum("directory_requests_total", List.of(G));
    Stream.of(A, B, C).forEach(member -> fleet.network().hold(G, member));

    List<Submission> puts = IntStream.range(0, 80).mapToObj(i -> send(create("b" + i), G)).toList();
    fleet.runFor(Duration.ofMillis(100));
    assertThat(sum("directory_requests_total", List.of(G)) - before).isEqualTo(512 / 9);

    fleet.network().heal();
    await(() -> puts.stream().allMatch(Submission::isAnswered));
    assertThat(puts).map(Submission::lastAnswer).containsOnly(new Answer.Created(true));
  }

  @Test
  void readsOfMissingBoardsReachTheDirectoryAtABoundedRate() {
    beginWithAllReady(7);
    long before = sum("requests_forwarded_total", List.of(G));

    var reads = new ArrayList<Submission>();
    for (int i = 0; i < 500; i++) {
      reads.add(send(new Request.Read("none" + i, OptionalLong.empty()), G));
      fleet.runFor(Duration.ofMillis(2));
    }

    assertThat(sum("requests_forwarded_total", List.of(G)) - before).isLessThanOrEqualTo(51);
    await(() -> reads.stream().allMatch(Submission::isAnswered));
    assertThat(reads).map(Submission::lastAnswer).hasOnlyElementsOfType(Answer.Invalid.class);
  }

  @Test
  void aChangeThatWaitedOutASuspensionInTheUplinkIsNotAppliedAsANewOne() {
    beginWithAllReady(8);
    Stream.of(A, B, C).forEach(member -> fleet.network().hold(G, member));
    send(new Request.Read("none", OptionalLong.empty()), G); // Its barrier occupies the uplink.
    fleet.runFor(Duration.ofMillis(30));
    fleet.order(new Command.Drain(I), G, 1);
    fleet.runFor(Duration.ofMillis(30));
    fleet.server(G).suspend();
    order(new Command.Drain(I), B);
    order(new Command.Undrain(I), B);
    fleet.runFor(Duration.ofMinutes(13));

    fleet.heal();
    fleet.runFor(Duration.ofSeconds(10));

    Submission put = send(create("needs-an-active-server", D, E, I), B);
    await(put::isAnswered);
    assertThat(put.lastAnswer()).isEqualTo(new Answer.Created(true));
  }

  private void beginWithAllReady(long seed) {
    begin(seed, 9);
    await(() -> sum("ready", fleet.serverIds()) == 9);
    fleet.runFor(SECOND);
  }

  private long sum(String metric, List<ServerId> servers) {
    return servers.stream().mapToLong(server -> fleet.server(server).metric(metric)).sum();
  }

  private Submission send(Request request, ServerId via) {
    return fleet
        .planner("admin")
        .withTimeout(Duration.ofSeconds(5))
        .withAttempts(1)
        .send(request, via);
  }

  private static Request create(String board, ServerId... pinned) {
    byte[] init =
        "{\"berths\":[\"B1\",\"B2\",\"B3\",\"B4\"],\"cranes\":[\"C1\",\"C2\",\"C3\",\"C4\"]}"
            .getBytes(UTF_8);
    return new Request.CreateBoard(board, "berth-plan", 3, "", List.of(pinned), init);
  }
}
