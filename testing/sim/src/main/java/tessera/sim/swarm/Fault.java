package tessera.sim.swarm;

import java.util.EnumSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tessera.sim.world.SimulatedServer;

/**
 * The faults that can be injected into a fleet. Most start from one victim, and all are eventually
 * undone.
 */
enum Fault {
  ISOLATE(NetworkFaults::isolate),
  PARTITION(NetworkFaults::partition),
  ONE_WAY_PARTITION(NetworkFaults::partitionOneWay),
  PARTIAL_PARTITION(NetworkFaults::partitionPartly),
  CLOG(NetworkFaults::clog),
  SLOW_WIRES(NetworkFaults::slowWires),
  LOSSY_NETWORK(NetworkFaults::makeLossy),
  CRASH(ServerFaults::crash),
  QUICK_RESTART(ServerFaults::restartQuickly),
  CRASH_EVERYTHING(ServerFaults::crashEverything),
  TORN_SECTORS(ServerFaults::tearEveryWrite),
  SIGTERM(Terminations::terminate),
  ROLLING_RESTART(Terminations::restartInTurn),
  PAUSE(ServerFaults::pause),
  LONG_PAUSE(LongPause::inject),
  CLOCK_JUMP(ServerFaults::jumpClock),
  WRONG_CLOCKS(WrongClocks::inject),
  STALLED_DISK(ServerFaults::stallDisk),
  FULL_DISK(ServerFaults::fillDisk),
  BIT_FLIP(ServerFaults::flipBit),
  DAMAGED_ARCHIVE(ServerFaults::damageArchive),
  UNWRITABLE_ARCHIVE(ServerFaults::blockArchives),
  OLD_DISK(ServerFaults::bringBackOldDisk),
  WIPED_DISK(ServerFaults::wipe),
  PIVOT(CompoundFaults::pivot),
  TWO_HEIRS(TwoHeirsFault::inject),
  JOINT_RESTART(JointRestartFault::inject),
  FORGOTTEN_ACK(ForgottenAckFault::inject),
  HALF_HEARD_PROPOSAL(HalfHeardProposal::inject),
  BUSY_HANDOVER(CompoundFaults::busyHandover),
  SUCCESSIVE_SEQUENCER_LOSS(CompoundFaults::isolateSuccessiveSequencers),
  CLEAN_PARTITION(CompoundFaults::cleanPartition),
  TAMPER(StateCorruptionFault::tamper),
  CORRUPT_DONOR(StateCorruptionFault::corruptDonor),
  MULTI_BOARD_STEP(MultiBoardStepFault::inject),
  NEW_SERVER(OperatorActions::addServer),
  DRAIN(OperatorActions::drain),
  UNDRAIN(OperatorActions::undrain),
  RESIZE(OperatorActions::resize),
  WRITE_OFF(OperatorActions::writeOff),
  VOUCHING(OperatorActions::vouch),
  DELETION(Deletions::inject),
  MAJORITY_LOSS(MajorityLossFault::inject),
  REAL_LOSS(MajorityLossFault::injectWithLoss),
  MISTAKEN_LOSS(MistakenLoss::inject),
  DISTANT_SERVERS(SlowFaults::separateServers),
  NARROW_LINK(SlowFaults::narrowLink),
  SLOW_DISK(SlowFaults::slowDisk),
  READ_ERRORS(SlowFaults::failReads),
  HALF_INSTALLED_ROSTER(HalfInstalledRosterFault::inject),
  REPLACEMENT(Replacements::replace),
  WAKING(Replacements::wake),
  MORE_LANES(LaneFaults::addLanes),
  RESIZED_MACHINE(LaneFaults::resizeMachine),
  WIPED_LANE(LaneFaults::wipeLane),
  OLD_LANE(LaneFaults::ageLane),
  OTHER_BUILD(Upgrades::swapBuild),
  UNREADABLE_WRITE(UnreadableWrites::onOneDisk),
  RECOVERING_WRITES(UnreadableWrites::untilTheyRecover),
  ABANDONED_WRITES(UnreadableWrites::untilTheyAreGivenUp),
  UPGRADE(Upgrades::upgradeAll),
  LOST_SERVER(Outages::loseServer),
  LOST_ZONE(Outages::loseZone);

  /** The operator's commands, weighted towards those that change a roster. */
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
          MAJORITY_LOSS,
          REAL_LOSS,
          MISTAKEN_LOSS);

  /** The faults after which a board may have lost or renumbered edits. */
  static final List<Fault> LOSSES = List.of(MAJORITY_LOSS, REAL_LOSS, MISTAKEN_LOSS);

  /** The faults that combine well, weighted towards those that test the rules for restarts. */
  static final List<Fault> USUAL =
      Stream.concat(
              EnumSet.range(ISOLATE, CLEAN_PARTITION).stream()
                  .filter(fault -> fault != HALF_HEARD_PROPOSAL && fault != BUSY_HANDOVER),
              Stream.of(PIVOT, PIVOT, OLD_DISK, WIPED_DISK, ISOLATE))
          .toList();

  /** The faults that are added to a seed to make its transfers, syncs and reads take long. */
  static final List<Fault> SLOW = List.of(DISTANT_SERVERS, NARROW_LINK, SLOW_DISK, READ_ERRORS);

  /** The faults that are added to a seed to leave the last write of a log unreadable. */
  static final List<Fault> LAST_WRITES =
      List.of(UNREADABLE_WRITE, RECOVERING_WRITES, ABANDONED_WRITES);

  /** The faults that are added to a seed whose servers have several lanes. */
  static final List<Fault> OF_LANES = List.of(MORE_LANES, RESIZED_MACHINE, WIPED_LANE, OLD_LANE);

  /** The faults that are added to a seed to corrupt a replica of some of its boards. */
  static final List<Fault> TAMPERING = List.of(TAMPER, CORRUPT_DONOR);

  /** Multi-step faults that need five members or no other faults, and so get seeds of their own. */
  static final List<Fault> INTRICATE =
      List.of(HALF_HEARD_PROPOSAL, HALF_HEARD_PROPOSAL, FORGOTTEN_ACK, BUSY_HANDOVER);

  @SuppressWarnings("ImmutableEnumChecker") // References to static methods.
  private final BiConsumer<FaultContext, SimulatedServer> action;

  Fault(BiConsumer<FaultContext, SimulatedServer> action) {
    this.action = action;
  }

  void inject(FaultContext context, SimulatedServer victim) {
    action.accept(context, victim);
  }
}
