package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tessera.api.Reply;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Tests how a board with heavy traffic shares its clients and its servers. It is on A, B and C. */
class BusyBoardTest {
  private static final int CLIENTS = 60;

  private final SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(5));
  private final SimulatedBoard busy = fleet.createBoard("busy", A, B, C);
  private int rate;

  @Test
  void allMembersAssignEachClientToTheSameMember() {
    offer(1_500, Duration.ofSeconds(3));

    var used = new HashSet<ServerId>();
    for (int client = 0; client < CLIENTS; client++) {
      Set<ServerId> advised = advice(client, A, B, C);
      assertThat(advised).hasSize(1);
      used.addAll(advised);
    }
    assertThat(used).containsExactlyInAnyOrder(A, B, C);
  }

  @Test
  void clientsStayWhileTheTrafficIsModerateAndReturnOnceItIsLight() {
    offer(750, Duration.ofSeconds(3));
    assertThat(advice(0, A, B, C)).containsExactlyInAnyOrder(A, B, C);

    offer(50, Duration.ofSeconds(2));
    assertThat(advice(0, A, B, C)).containsExactly(busy.sequencer().orElseThrow());
  }

  @Test
  void aFullMemberPassesOnSomeOfItsClientsAndGetsNoMore() {
    // Processors count for 20 points less than the loop, so this makes it 100% busy.
    fleet.server(C).inNextTurn(() -> fleet.server(C).node(0).stack().setProcessors(120, 0));
    offer(1_500, Duration.ofSeconds(3));

    int kept = 0;
    int passed = 0;
    for (int client = 0; client < CLIENTS; client++) {
      Set<ServerId> advised = advice(client, A, B);
      assertThat(advised).doesNotContain(C);
      boolean isAssignedToC = advised.size() == 2;
      if (isAssignedToC && advice(client, C).contains(C)) {
        kept++;
      } else if (isAssignedToC) {
        passed++;
      }
    }
    assertThat(passed).isPositive().isLessThan(kept);
  }

  @Test
  void noClientIsSentToAMemberThatIsDown() {
    fleet.crash(C);
    offer(1_500, Duration.ofSeconds(3));

    var used = new HashSet<ServerId>();
    for (int client = 0; client < CLIENTS; client++) {
      used.addAll(advice(client, A, B));
    }
    assertThat(used).containsExactlyInAnyOrder(A, B);
  }

  @Test
  void noClientIsSentToTheOneMemberThatIsSlow() {
    makeSlow(C);
    assertThat(adviceToSomeClients()).containsExactlyInAnyOrder(A, B);
  }

  @Test
  void aSlowMajorityKeepsItsShareOfTheClients() {
    makeSlow(B, C);
    assertThat(adviceToSomeClients()).containsExactlyInAnyOrder(A, B, C);
  }

  /**
   * Pauses the servers, which makes them slow for 3 s, and spends half of that on heavy traffic.
   */
  private void makeSlow(ServerId... servers) {
    fleet.pause(servers);
    fleet.runFor(Duration.ofSeconds(2));
    fleet.resume(servers);
    offer(1_500, Duration.ofMillis(1_800));
  }

  private Set<ServerId> adviceToSomeClients() {
    var used = new HashSet<ServerId>();
    for (int client = 0; client < CLIENTS / 4; client++) {
      used.addAll(advice(client, A, B, C));
    }
    return used;
  }

  @Test
  void aQuietBoardsTokenAvoidsTheFollowersOfABusyBoardUntilTheLoadEnds() {
    SimulatedBoard quiet = fleet.createBoard("quiet", B, C, D, E);
    offer(1_500, Duration.ofSeconds(3));
    long view = quiet.on(B).view().number();

    fleet.runUntil(fleet.planner("ines").submit(quiet)::isConfirmed);
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(quiet.sequencer().orElseThrow()).isIn(D, E);
    long passed = fleet.server(D).metric("tokens_passed_total");
    passed += fleet.server(E).metric("tokens_passed_total");
    fleet.runFor(Duration.ofSeconds(7));
    assertThat(
            fleet.server(D).metric("tokens_passed_total")
                + fleet.server(E).metric("tokens_passed_total"))
        .isEqualTo(passed);

    offer(0, Duration.ofSeconds(10));
    assertThat(quiet.hasSequencer(B)).isTrue();
    assertThat(quiet.on(B).view().number()).isEqualTo(view);
  }

  @Test
  void aServerKeepsItsOtherTokensIfTheyAreMostOfItsLoad() {
    SimulatedBoard quiet = fleet.createBoard("quiet", B, C, D, E);
    // These are only on the busy board's servers, and each is below the rate of a busy board.
    var others = new ArrayList<SimulatedBoard>();
    for (int i = 0; i < 18; i++) {
      others.add(fleet.createBoard("other" + i, B, A, C));
    }
    others.add(quiet);
    offer(1_100, Duration.ZERO);

    for (int round = 0; round < 400; round++) {
      others.forEach(board -> fleet.planner("ines").via(B).submit(board));
      fleet.runFor(Duration.ofMillis(7));
    }

    assertThat(quiet.hasSequencer(B)).isTrue();
  }

  @Test
  void aServerThatHasLostItsTokensGetsThemBackFromOneWithManyThoughABoardIsBusy() {
    var boards = new ArrayList<SimulatedBoard>();
    for (int i = 0; i < 18; i++) {
      boards.add(fleet.createBoard("other" + i, B, A, C));
    }
    SimulatedBoard returning = fleet.createBoard("returning", C, B, A);
    boards.add(returning);
    fleet.pause(C);
    fleet.runUntil(() -> returning.hasSequencer(B));
    fleet.resume(C);
    offer(1_100, Duration.ZERO);

    for (int round = 0; round < 2_200 && !returning.hasSequencer(C); round++) {
      boards.forEach(board -> fleet.planner("ines").via(B).submit(board));
      fleet.runFor(Duration.ofMillis(7));
    }

    assertThat(returning.hasSequencer(C)).isTrue();
  }

  @Test
  void creatingManyBoardsAtOnceMovesNoneOfTheirTokens() {
    var created = new ArrayList<SimulatedBoard>();
    for (int i = 0; i < 1_500; i++) {
      created.add(fleet.requestBoard("new" + i, 3, List.of(A, D, E)));
      fleet.runFor(Duration.ofMillis(i % 4 == 0 ? 5 : 0));
    }
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(created.stream().filter(board -> board.hasSequencer(A)).count()).isEqualTo(1_500);
  }

  /** Offers this many edits a second to the busy board from now on, and lets some time pass. */
  private void offer(int editsPerSecond, Duration time) {
    boolean isOffering = rate > 0;
    rate = editsPerSecond;
    if (!isOffering) {
      offerNext();
    }
    fleet.runFor(time);
  }

  private void offerNext() {
    if (rate > 0) {
      fleet.planner("crowd").via(A).submit(busy);
      fleet.world().after(1_000_000_000L / rate, this::offerNext);
    }
  }

  /** The servers that a client is told to use, if it sends one edit to each of these. */
  private Set<ServerId> advice(int client, ServerId... servers) {
    Submission edit = fleet.planner("client" + client).submit(busy);
    fleet.runUntil(edit::isConfirmed);
    var advised = new HashSet<ServerId>();
    for (ServerId server : servers) {
      var replies = new ArrayList<Reply>();
      fleet.server(server).service().submit(edit.request(), 5_000, replies::add);
      fleet.runUntil(() -> !replies.isEmpty());
      advised.add(Objects.requireNonNullElse(replies.get(0).sooner(), server));
    }
    return advised;
  }
}
