package tessera.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Event;
import tessera.api.Request;
import tessera.api.RestoreImage;
import tessera.base.ServerId;
import tessera.sim.check.Call;
import tessera.sim.check.Observer;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;

/**
 * Tests restoring a backup of five servers onto three. One board is large enough to need several
 * pieces.
 */
class RestoreTest {
  private static final int LARGE_CALLS = 60;
  private static final OptionalLong KEEP_SEQS = OptionalLong.empty();

  /** The old fleet's requests, and its backup. */
  private record Past(
      List<Request> requests, BackupArchive archive, Map<String, RestoreImage> images) {}

  private static final Past PAST = live();

  private SimulatedFleet fleet = found(1);

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("restore.seeds", 12));
  }

  @Test
  void everyBoardHasItsSeqStateHashAndSettings() {
    assertThat(restore(KEEP_SEQS)).isEqualTo(new Restore.Summary(3, 1, 2));

    assertRestored(KEEP_SEQS);
    assertThat(imageOf("large").state()).hasSizeGreaterThan(Restore.PIECE_BYTES);
    Request making =
        PAST.requests().stream()
            .filter(it -> it instanceof Request.CreateBoard made && made.board().equals("north"))
            .findFirst()
            .orElseThrow();
    assertThat(ask(making)).isEqualTo(new Answer.Created(false));
  }

  @Test
  void noEditInTheBackupIsAppliedAgain() {
    restore(KEEP_SEQS);

    for (Request request : PAST.requests()) {
      if (request instanceof Request.Edit) {
        assertThat(ask(request)).isInstanceOf(Answer.Invalid.class);
      }
    }
    assertRestored(KEEP_SEQS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theHistoryBeginsWhereTheBackupEnded(boolean keepsSeqs) {
    OptionalLong firstSeq = keepsSeqs ? KEEP_SEQS : seqOfNow();
    restore(firstSeq);
    long seq = firstSeq.orElse(imageOf("north").seq());
    for (int n = 1; n <= 40; n++) {
      assertThat(ask(newEdit(n))).isEqualTo(new Answer.Confirmed(Map.of("north", seq + n)));
    }
    fleet.restart(A, B, C);

    assertThat(((Answer.Edits) ask(new Request.History("north", seq, 100))).events())
        .extracting(edit -> edit.seq() - seq, Event.Edit::n)
        .hasSize(40)
        .allMatch(pair -> pair.toList().get(0).equals(pair.toList().get(1)));
    assertThat(((Answer.Invalid) ask(new Request.History("north", seq - 1, 100))).reason())
        .isEqualTo(Answer.Invalid.Reason.GONE);
  }

  @Test
  void historyIsNotCalledGoneWhileAMemberThatMayKeepItIsSilent() {
    restore(KEEP_SEQS);
    var earlier = new Request.History("north", imageOf("north").seq() - 1, 100);

    fleet.network().partition(List.of(A));
    assertThat(askOnce(earlier)).isInstanceOf(Answer.Refused.class);

    fleet.heal();
    fleet.runFor(Duration.ofSeconds(5));
    assertThat(((Answer.Invalid) askOnce(earlier)).reason()).isEqualTo(Answer.Invalid.Reason.GONE);
  }

  @Test
  void aWatcherFromBeyondTheBackupStartsAgainWithASnapshot() {
    long lostSeq = imageOf("north").seq() + 3;
    OptionalLong firstSeq = seqOfNow();
    restore(firstSeq);
    assertRestored(firstSeq);
    IntStream.rangeClosed(1, 5).forEach(n -> ask(newEdit(n)));

    var events = new ArrayList<Event>();
    fleet
        .server(A)
        .service()
        .watch("north", OptionalLong.of(lostSeq), false, unused -> {}, events::add);
    fleet.runUntil(() -> !events.isEmpty());

    assertThat(events.get(0))
        .isInstanceOfSatisfying(
            Event.Snapshot.class,
            snapshot -> assertThat(snapshot.seq()).isGreaterThanOrEqualTo(firstSeq.getAsLong()));
  }

  @Test
  void oneThatIsStartedAgainLaterGoesOnWithTheBoardsThatItBegan() {
    OptionalLong earlier = seqOfNow();
    var mortal = new Mortal(new SimulatedOperator(fleet, 1), 5);
    new Restore(mortal, PAST.archive(), 1, earlier, 1, unused -> {}).start();
    fleet.runFor(Duration.ofSeconds(2));

    OptionalLong later = seqOfNow();
    restore(later);

    assertThat(read("large").seq()).isEqualTo(earlier.getAsLong());
    assertThat(read("large").stateJson()).isEqualTo(imageOf("large").state());
    assertThat(read("north").seq()).isEqualTo(later.getAsLong());
  }

  @Test
  void aClockThatIsBehindTheBackupIsTurnedDown() {
    assertThatThrownBy(() -> restore(OptionalLong.of(5))).hasMessageContaining("clock");
  }

  @Test
  void restoringAgainTakesNoEditBack() {
    restore(KEEP_SEQS);
    ask(newEdit(1));

    restore(KEEP_SEQS);

    assertThat(read("north").seq()).isEqualTo(imageOf("north").seq() + 1);
  }

  @Test
  void aClusterInUseIsLeftAlone() {
    fleet.createBoard("other", A, B, C);
    assertThatThrownBy(() -> restore(KEEP_SEQS)).hasMessageContaining("has other boards");

    fleet = found(1);
    fleet.createBoard("south", A, B, C);
    assertThatThrownBy(() -> restore(KEEP_SEQS))
        .hasMessageContaining("does not come from this restore");
    assertThat(fleet.server(A).placement().next()).containsOnlyKeys("south");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oneThatIsInterruptedAgainAndAgainShowsNothingHalfDoneAndEnds(int seed) {
    fleet = found(seed);
    RandomGenerator random = fleet.world().newRandom();
    var operator = new SimulatedOperator(fleet, 5 * MILLIS);
    var done = new ArrayList<Restore.Summary>();
    boolean hasOpened = false;
    for (int requests = 1; done.isEmpty(); requests += random.nextInt(1, 6)) {
      var mortal = new Mortal(operator, requests);
      new Restore(mortal, PAST.archive(), 1, KEEP_SEQS, 2, done::add).start();
      ServerId victim = fleet.serverIds().get(random.nextInt(3));
      fleet.runFor(Duration.ofNanos(random.nextLong(50 * MILLIS)));
      switch (random.nextInt(3)) {
        case 0 -> fleet.restart(A, B, C);
        case 1 -> fleet.wipe(victim);
        default -> fleet.crash(victim);
      }
      fleet.runFor(Duration.ofNanos(random.nextLong(SECONDS)));
      fleet.heal();
      fleet.runUntil(() -> mortal.isDead || !done.isEmpty());
      fleet.runFor(Duration.ofSeconds(3));

      hasOpened |= mortal.hasOpened;
      for (String board : PAST.images().keySet()) {
        if (askOnce(new Request.Read(board, OptionalLong.of(0))) instanceof Answer.Found found) {
          assertThat(hasOpened).as("%s is shown", board).isTrue();
          assertThat(found.snapshot().hash()).isEqualTo(imageOf(board).hash());
        }
      }
    }

    assertRestored(KEEP_SEQS);
    fleet.runUntil(() -> fleet.servers().stream().allMatch(it -> it.isReady()));
  }

  /** A command that is killed as it sends its last request. */
  private static final class Mortal implements ClusterClient {
    private final ClusterClient way;
    private int requestsLeft;
    private boolean isDead;
    private boolean hasOpened;

    Mortal(ClusterClient way, int requests) {
      this.way = way;
      this.requestsLeft = requests;
    }

    @Override
    public void ask(BackupRequest request, Consumer<Answer> answer) {
      if (!isDead) {
        isDead = --requestsLeft == 0;
        hasOpened |= request instanceof BackupRequest.Open;
        way.ask(request, isDead ? unheard -> {} : answer);
      }
    }
  }

  private static Past live() {
    var old = SimulatedFleet.withSeed(3, FleetLayout.of(5));
    var requests = new ArrayList<Request>();
    old.world()
        .observe(
            new Observer() {
              @Override
              public void onSent(Call call) {
                requests.add(call.request());
              }
            });
    SimulatedBoard large = old.createBoard("large", A, B, C, D, E);
    SimulatedBoard south = old.createBoard("south", C, D, E);
    SimulatedBoard north = old.createBoard("north", A, B, C);
    for (int call = 0; call < LARGE_CALLS; call++) {
      String book = Ops.book("c" + call, "B1", call, call + 1);
      String annotate = Ops.annotate("c" + call, 4_000);
      old.runUntil(old.planner("ines").submit(large, book, annotate)::isConfirmed);
    }
    for (int call = 0; call < 10; call++) {
      String book = Ops.book("c" + call, "B1", call, call + 1);
      old.runUntil(old.planner("omar").submit(north, book)::isConfirmed);
      if (call % 2 == 0) {
        var move = old.planner("mei").submit(north.part(Ops.cancel("c" + call)), south.part(book));
        old.runUntil(move::isConfirmed);
      }
    }
    var operator = new SimulatedOperator(old, 1);
    var taken = new ArrayList<BackupArchive>();
    operator.backUp(operator, 2, taken::add);
    old.runUntil(() -> !taken.isEmpty());
    return new Past(requests, taken.get(0), SimulatedOperator.imagesIn(taken.get(0)));
  }

  private static SimulatedFleet found(long seed) {
    var fresh = SimulatedFleet.withSeed(seed, new FleetLayout(3, 3, seed % 2 == 0));
    fresh.foundCluster();
    return fresh;
  }

  private OptionalLong seqOfNow() {
    return OptionalLong.of(Restore.seqAt(fleet.server(A).wallMillis()));
  }

  private Restore.Summary restore(OptionalLong firstSeq) {
    var done = new ArrayList<Restore.Summary>();
    new Restore(new SimulatedOperator(fleet, 1), PAST.archive(), 1, firstSeq, 2, done::add).start();
    fleet.runUntil(() -> !done.isEmpty());
    return done.get(0);
  }

  private void assertRestored(OptionalLong firstSeq) {
    PAST.images()
        .forEach(
            (board, image) -> {
              Event.Snapshot found = read(board);
              assertThat(found.seq()).isEqualTo(firstSeq.orElse(image.seq()));
              assertThat(found.hash()).isEqualTo(image.hash());
              assertThat(found.stateJson()).isEqualTo(image.state());
            });
  }

  private static RestoreImage imageOf(String board) {
    return requireNonNull(PAST.images().get(board));
  }

  private Request newEdit(long n) {
    byte[] ops = ("[" + Ops.addBerth("new-" + n) + "]").getBytes(UTF_8);
    long atMillis = fleet.server(A).wallMillis();
    return new Request.Edit("s", "new", n, atMillis, 0, List.of(new Request.Part("north", ops)));
  }

  private Event.Snapshot read(String board) {
    return ((Answer.Found) ask(new Request.Read(board, OptionalLong.empty()))).snapshot();
  }

  private Answer ask(Request request) {
    Answer answer = askOnce(request);
    for (int left = 100; left > 0 && answer instanceof Answer.Refused; left--) {
      fleet.runFor(Duration.ofMillis(100));
      answer = askOnce(request);
    }
    return answer;
  }

  private Answer askOnce(Request request) {
    var answers = new ArrayList<Answer>();
    fleet.server(A).connect(() -> {}).orElseThrow().submitUnseen(request, SECONDS, answers::add);
    fleet.runUntil(() -> !answers.isEmpty());
    return answers.get(0);
  }
}
