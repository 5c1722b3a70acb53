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
  PIVOT(CompoundFaults::pivot),
  AMNESIA(ForgottenAckFault::strike),
  HALF_HEARD_PROPOSAL(HalfHeardProposal::strike),
  BUSY_HANDOVER(CompoundFaults::busyHandover),
  ATTRITION(CompoundFaults::attrition),
  CLEAN_PARTITION(CompoundFaults::cleanPartition),
  TAMPER(StateCorruptionFault::tamper),
  CONTAGION(StateCorruptionFault::contagion),
  INTERCEPTION(MultiBoardStepFault::strike),
  NEW_SERVER(OperatorActions::addServer),
  DRAIN(OperatorActions::drain),
  UNDRAIN(OperatorActions::undrain),
  RESIZE(OperatorActions::resize),
  WRITE_OFF(OperatorActions::writeOff),
  VOUCHING(OperatorActions::vouch),
  DELETION(Deletions::strike),
  CATASTROPHE(MajorityLossFault::strike),
  REAL_LOSS(MajorityLossFault::strikeWithLoss),
  MISTAKEN_LOSS(MistakenLoss::strike),
  SCHISM(HalfInstalledRosterFault::strike);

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
  private final BiConsumer<FaultContext, SimulatedServer> action;

  Fault(BiConsumer<FaultContext, SimulatedServer> action) {
    this.action = action;
  }

  void strike(FaultContext context, SimulatedServer victim) {
    action.accept(context, victim);
  }
}
