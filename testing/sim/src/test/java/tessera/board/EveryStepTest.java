package tessera.board;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import tessera.base.ServerId;
import tessera.sim.check.Observer;
import tessera.sim.check.ReplicaId;

/**
 * Tests a move of a ship from east, the decider, to west, with either side failing at each step in
 * turn.
 */
final class EveryStepTest extends MoveScenario {
  /** The messages of a move, each of which waits for the one before. */
  private enum Step {
    HOLD,
    DECISION,
    COMMIT,
    RECEIPT,
    RELEASE
  }

  private enum Phase {
    MULTICAST,
    ON_ONE_DISK,
    DELIVERED
  }

  private enum Blow {
    SEQUENCER_CRASHES,
    ALL_CRASH,
    SEQUENCER_IS_CUT_OFF,
    ALL_ARE_CUT_OFF
  }

  @TestFactory
  List<DynamicTest> aShipIsOnExactlyOneBoardWhateverFailsAtWhateverStep() {
    var tests = new ArrayList<DynamicTest>();
    for (Step step : Step.values()) {
      for (Phase phase : Phase.values()) {
        for (Blow blow : Blow.values()) {
          String when = ": " + blow + " with the " + step + " " + phase;
          tests.add(dynamicTest("decider" + when, () -> play(step, phase, blow, true)));
          tests.add(dynamicTest("voter" + when, () -> play(step, phase, blow, false)));
        }
      }
    }
    return tests;
  }

  private void play(Step step, Phase phase, Blow blow, boolean atDecider) {
    begin();
    var progress = new Progress();
    fleet.world().observe(progress);
    var move = moveShip(east, west);
    fleet.runUntil(() -> progress.hasReached(step, phase));
    boolean wasDecided = progress.hasReached(Step.DECISION, Phase.DELIVERED);

    inject(blow, (atDecider ? east : west).roster());
    fleet.runFor(AGES);
    recover();
    fleet.runUntil(move::isFinal);

    assertThat(move.isConfirmed() || (!wasDecided && move.isRejectedAs("aborted")))
        .as("%s", move)
        .isTrue();
    assertThat(hasShip(west)).isEqualTo(move.isConfirmed());
    assertThat(hasShip(east)).isNotEqualTo(move.isConfirmed());
  }

  private void inject(Blow blow, List<ServerId> roster) {
    switch (blow) {
      case SEQUENCER_CRASHES -> fleet.crash(roster.get(0));
      case ALL_CRASH -> roster.forEach(fleet::crash);
      case SEQUENCER_IS_CUT_OFF -> network.partition(roster.subList(0, 1));
      case ALL_ARE_CUT_OFF -> network.partition(roster);
    }
  }

  /** Follows the one move that is under way. */
  private static final class Progress implements Observer {
    private int multicasts;
    private Phase phase = Phase.DELIVERED;
    private List<ServerId> roster = List.of();
    private byte[] message = {};

    boolean hasReached(Step step, Phase awaited) {
      int ahead = multicasts - 1 - step.ordinal();
      return ahead > 0 || (ahead == 0 && phase.compareTo(awaited) >= 0);
    }

    @Override
    public void onMulticast(ReplicaId copy, byte[] bytes) {
      multicasts++;
      phase = Phase.MULTICAST;
      roster = copy.roster().servers();
      message = bytes;
    }

    @Override
    public void onSynced(ServerId server, byte[] bytes) {
      if (phase == Phase.MULTICAST
          && roster.contains(server)
          && new String(bytes, ISO_8859_1).contains(new String(message, ISO_8859_1))) {
        phase = Phase.ON_ONE_DISK;
      }
    }

    @Override
    public void onMessage(ReplicaId copy, long position, byte[] bytes) {
      if (Arrays.equals(bytes, message)) {
        phase = Phase.DELIVERED;
      }
    }
  }
}
