package tessera.guard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.app.Hold;
import tessera.app.HoldAttempt;

/** No order or number of calls makes a deterministic app lose its state. */
final class ExactReplayTest {
  private static final List<String> EDITS =
      List.of(
          "plain",
          "plain " + "x".repeat(900),
          "reject",
          "reject " + "x".repeat(900),
          "fickle",
          "touchy",
          "throw in apply",
          "throw in hold",
          "throw in commit",
          "throw in commit, throw in apply",
          "throw in release");

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aReplicaThatRestartsAndIsReadAnswersLikeOneThatDoesNeither(int seed) {
    var app = new GuardedApp(new CallCountingApp(false), "1");
    var steady = new Replica(app);
    var disturbed = new Replica(app);
    var random = new Random(seed);

    for (int i = 0; i < 1_000; i++) {
      long call = random.nextLong();
      disturbed.disturb(random);

      assertThat(disturbed.deliver(call)).isEqualTo(steady.deliver(call));
      assertThat(disturbed.state.hash()).isEqualTo(steady.state.hash());
    }
    assertThat(disturbed.state.toJson()).isEqualTo(steady.state.toJson());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStateThatDependsOnItsReadsIsRebuiltToo(int seed) {
    var app = new GuardedApp(new CallCountingApp(true), "1");
    var replica = new Replica(app);
    var random = new Random(seed);

    for (int i = 0; i < 500; i++) {
      replica.deliver(random.nextLong());
      var hash = replica.state.hash();
      replica.disturb(random);

      assertThat(replica.state.hash()).isEqualTo(hash);
      assertThat(app.restore(replica.state.snapshot()).hash()).isEqualTo(hash);
      byte[] log = replica.state.logToBackup(1 << 20).orElseThrow();
      assertThat(app.fromBackup(log).hash()).isEqualTo(hash);
    }
  }

  @Test
  void anOlderLogThatNoLongerRebuildsItsStateIsReplaced() {
    var app = new GuardedApp(new CallCountingApp(false), "1");
    var state = (GuardedState) app.create(bytes("1"));
    var hold = (Hold) state.hold(bytes("plain"));
    state.apply(bytes("plain"), 1);
    hold.apply(2);
    var hash = state.hash();
    assertThat(app.restore(state.snapshot()).hash()).isNotEqualTo(hash);

    state.recordEveryCall();
    assertThatThrownBy(() -> state.apply(bytes("throw in apply"), 3))
        .isInstanceOf(AppFailure.class);

    assertThat(state.hash()).isEqualTo(hash);
    assertThat(app.restore(state.snapshot()).hash()).isEqualTo(hash);
  }

  @Test
  void rejectionsReleasesAndReadsDoNotMakeTheLogGrowForEver() {
    GuardedState state = new Replica(new GuardedApp(new CallCountingApp(false), "1")).state;
    List<Runnable> calls =
        List.of(
            () -> state.apply(bytes("reject"), 1),
            () -> state.hold(bytes("reject")),
            () -> ((Hold) state.hold(bytes("plain"))).release(),
            state::toJson);

    for (Runnable call : calls) {
      IntStream.range(0, 10_000).forEach(unused -> call.run());

      assertThat(state.snapshot().length).isLessThan(ReplayLog.MIN_STEP_BYTES);
    }
  }

  @Test
  void aLargeOpenHoldDoesNotCostEachEditARebase() {
    var counting = new CallCountingApp(false);
    GuardedState state = new Replica(new GuardedApp(counting, "1")).state;
    state.hold(bytes("x".repeat(100_000)));
    counting.restores = 0;

    IntStream.rangeClosed(1, 1_000).forEach(seq -> state.apply(bytes("plain"), seq));

    assertThat(counting.restores).isBetween(1, 10);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private static final class Replica {
    private final GuardedApp app;
    private final List<byte[]> parts = new ArrayList<>();
    private final List<Hold> holds = new ArrayList<>();
    private GuardedState state;
    private long seq;

    Replica(GuardedApp app) {
      this.app = app;
      state = (GuardedState) app.create(bytes("1"));
      state.recordEveryCall();
      state.apply(bytes("plain"), ++seq);
    }

    /** Does something that happens on one replica only. */
    void disturb(Random random) {
      switch (random.nextInt(8)) {
        case 0 -> {
          state = (GuardedState) app.restore(state.snapshot());
          holds.clear();
          parts.forEach(part -> holds.add((Hold) state.holdAgain(part)));
        }
        case 1 -> state.mendUnlessSound(bytes("0"));
        case 2 -> state.toBackupInPlace(state::toJson);
        case 3 -> state.toBackup();
        case 4 -> state.mendUnlessItMatchesItsHash();
        case 5 -> state.toJson();
        default -> state.memoryBytes();
      }
    }

    /** Makes a call that every replica makes, and returns its outcome. */
    Object deliver(long seed) {
      try {
        return call(new Random(seed));
      } catch (AppFailure failure) {
        return "failed";
      }
    }

    private Object call(Random random) {
      byte[] ops = bytes(EDITS.get(random.nextInt(EDITS.size())));
      int choice = random.nextInt(holds.isEmpty() ? 40 : 60);
      if (choice == 0) {
        state.rebaseIfSmaller();
      } else if (choice < 20) {
        return choice == 1 ? state.applyUnlessItGrows(ops, ++seq) : state.apply(ops, ++seq);
      } else if (choice < 40) {
        HoldAttempt attempt = choice == 20 ? state.holdAgain(ops) : state.hold(ops);
        if (!(attempt instanceof Hold hold)) {
          return attempt;
        }
        parts.add(ops);
        holds.add(hold);
      } else {
        end(random.nextInt(holds.size()), choice < 50);
      }
      return "done";
    }

    private void end(int place, boolean commits) {
      if (commits) {
        holds.get(place).apply(++seq);
      }
      parts.remove(place);
      Hold hold = holds.remove(place);
      if (!commits) {
        hold.release();
      }
    }
  }
}
