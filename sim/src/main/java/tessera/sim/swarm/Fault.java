package tessera.sim.swarm;

import java.util.EnumSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tessera.sim.world.SimulatedServer;

/** What can be done to a fleet. Most begin with one victim, and all are undone in time. */
enum Fault {
  ISOLATE(NetworkFaults::isolate),
  PARTITION(NetworkFaults::partition),
  ONE_WAY_PARTITION(NetworkFaults::partitionOneWay),
  PARTIAL_PARTITION(NetworkFaults::partitionPartly),
  CLOG(NetworkFaults::clog),
  SLOW_WIRES(NetworkFaults::slowWires),
  STORM(NetworkFaults::storm),
  CRASH(ServerFaults::crash),
  QUICK_RESTART(ServerFaults::restartQuickly),
  CRASH_EVERYTHING(ServerFaults::crashEverything),
  TORN_SECTORS(ServerFaults::tearEveryWrite),
  SIGTERM(Terminations::terminate),
  ROLLING_RESTART(Terminations::restartInTurn),
  PAUSE(ServerFaults::pause),
  LONG_PAUSE(LongPause::strike),
  CLOCK_JUMP(ServerFaults::jumpClock),
  WRONG_CLOCKS(WrongClocks::strike),
  STALLED_DISK(ServerFaults::stallDisk),
  FULL_DISK(ServerFaults::fillDisk),
  BIT_FLIP(ServerFaults::flipBit),
  OLD_DISK(ServerFaults::bringBackOldDisk),
  WIPED_DISK(ServerFaults::wipe),
  PIVOT(Plots::pivot),
  AMNESIA(Amnesia::strike),
  HALF_HEARD_PROPOSAL(HalfHeardProposal::strike),
  BUSY_HANDOVER(Plots::busyHandover),
  ATTRITION(Plots::attrition),
  CLEAN_PARTITION(Plots::cleanPartition),
  TAMPER(Tampering::tamper),
  CONTAGION(Tampering::contagion),
  INTERCEPTION(Interception::strike),
  NEW_SERVER(Orders::addServer),
  DRAIN(Orders::drain),
  UNDRAIN(Orders::undrain),
  RESIZE(Orders::resize),
  WRITE_OFF(Orders::writeOff),
  VOUCHING(Orders::vouch),
  DELETION(Deletions::strike),
  CATASTROPHE(Catastrophe::strike),
  REAL_LOSS(Catastrophe::strikeWithLoss),
  MISTAKEN_LOSS(MistakenLoss::strike),
  SCHISM(Schism::strike);

  /** What an operator does, with more weight on what changes a roster. */
  static final List<Fault> ORDERS =
      List.of(
          NEW_SERVER,
          DRAIN,
          DRAIN,
          DRAIN,
          UNDRAIN,
          RESIZE,
          RESIZE,
          RESIZE,
          WRITE_OFF,
          VOUCHING,
          DELETION,
          DELETION,
          CATASTROPHE,
          REAL_LOSS,
          MISTAKEN_LOSS);

  /** All that mix well, with more weight on those that test the rules for restarts. */
  static final List<Fault> USUAL =
      Stream.concat(
              EnumSet.range(ISOLATE, CLEAN_PARTITION).stream()
                  .filter(fault -> fault != HALF_HEARD_PROPOSAL && fault != BUSY_HANDOVER),
              Stream.of(PIVOT, PIVOT, OLD_DISK, WIPED_DISK, ISOLATE))
          .toList();

  /** What is added to a seed's faults to give some of its boards a wrong copy. */
  static final List<Fault> TAMPERING = List.of(TAMPER, CONTAGION);

  /** Plots that need five members or the stage to themselves, and so get seeds of their own. */
  static final List<Fault> INTRICATE =
      List.of(HALF_HEARD_PROPOSAL, HALF_HEARD_PROPOSAL, AMNESIA, BUSY_HANDOVER);

  @SuppressWarnings("ImmutableEnumChecker") // References to static methods.
  private final BiConsumer<Stage, SimulatedServer> action;

  Fault(BiConsumer<Stage, SimulatedServer> action) {
    this.action = action;
  }

  void strike(Stage stage, SimulatedServer victim) {
    action.accept(stage, victim);
  }
}
