package tessera.group.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.history.SeqJumps;
import tessera.group.api.Application;
import tessera.group.api.Configuration;
import tessera.group.api.GroupId;
import tessera.group.api.Mandate;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.PrefixSummary;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.peer.NeighbourTable;
import tessera.group.schedule.CatchUpLimiter;
import tessera.group.schedule.DeliveryPacer;
import tessera.group.schedule.GroupCounters;
import tessera.group.schedule.MemoryBudget;
import tessera.group.schedule.StepScheduler;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;
import tessera.group.store.HardState;
import tessera.group.store.PendingMulticasts;
import tessera.group.store.Tombstone;
import tessera.link.Links;
import tessera.liveness.Liveness;
import tessera.log.Ledger;
import tessera.runtime.Clock;

/**
 * Asks a survivor that was edited between its two losses whether it may concede to the first chain.
 * The simulator writes only the current disk format, so the replica's parts are built by hand.
 */
class OldMandateTest {
  private static final ServerId SURVIVOR = new ServerId("s1");
  private static final ServerId SECOND = new ServerId("s2");
  private static final Member SELF = new Member(SURVIVOR, 1);
  private static final Roster FIRST =
      new Roster(
          List.of(SURVIVOR, SECOND, new ServerId("s3"), new ServerId("s4"), new ServerId("s5")));

  private static final long BEFORE_THE_LOSSES = 1;
  private static final long FIRST_JUMP = 1L << 40;
  private static final long EDIT = FIRST_JUMP + 1;
  private static final long SECOND_JUMP = 2L << 40;

  private static final Roster FORCED_TWICE =
      FIRST
          .forcedTo(List.of(SURVIVOR, SECOND), 0, 1_000, BEFORE_THE_LOSSES)
          .ratified()
          .forcedTo(List.of(SURVIVOR), 0, 2_000, EDIT)
          .ratified();

  @Test
  void anEditBetweenTwoLossesIsDefended() {
    assertThat(editsUnder(FORCED_TWICE).areAllKeptBy(FIRST)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "a mandate with no descent is taken for that of a first loss",
      withExceptions = AssertionError.class)
  void anEditBetweenTwoLossesOfDiskFormat9IsDefended() {
    assertThat(editsUnder(inDiskFormat9(FORCED_TWICE)).areAllKeptBy(FIRST)).isFalse();
  }

  private static Roster inDiskFormat9(Roster roster) {
    Mandate full = requireNonNull(roster.mandate());
    var withoutDescent =
        new Mandate(
            full.era(),
            full.forcedMillis(),
            full.affirmedMillis(),
            full.lost(),
            full.keptProgress(),
            null);
    return new Roster(roster.epoch(), roster.servers(), roster.isDecreed(), withoutDescent);
  }

  /** Returns the edits of a sole member that has delivered a view of this roster. */
  private static LocalEdits editsUnder(Roster roster) {
    StepTrigger trigger = idleTrigger();
    Ledger ledger = inert(Ledger.class);
    var memory = new MemoryBudget(1 << 20);
    var groupLog = new GroupLog(ledger, memory, new Encoder(), new GroupCounters(new Metrics()));
    var view = new View(1, List.of(SELF), Configuration.of(roster));
    groupLog.install(new GroupSnapshot(new PrefixSummary(1, view, 0, 1, true), 0, new byte[0]));
    var neighbours = new NeighbourTable(SELF, inert(Links.class), inert(Liveness.class));
    var contacts =
        new GroupPeers.Contacts() {
          @Override
          public GroupPeer open(ServerId server) {
            return new GroupPeer(roster, neighbours.of(server), trigger, (peer, out) -> false);
          }

          @Override
          public void part(GroupPeer peer) {}
        };
    var hardState = new HardState(ledger, new Tombstone(roster, 0, 0), SELF.incarnation());
    return new LocalEdits(
        new GroupPeers(new GroupId(1), hardState, neighbours, contacts),
        groupLog,
        new PendingMulticasts(1, memory, trigger),
        EditedBetweenJumps::new);
  }

  private static StepTrigger idleTrigger() {
    var clock = new Clock();
    var scheduler =
        new StepScheduler(new CatchUpLimiter(1, clock), new DeliveryPacer(clock), 1024, clock);
    return new StepTrigger(clock, scheduler) {
      @Override
      protected void step() {}

      @Override
      public boolean isHighPriority() {
        return false;
      }
    };
  }

  /** Returns an implementation that does nothing, and answers with false, 0 or null. */
  private static <T> T inert(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                switch (method.getReturnType().getName()) {
                  case "boolean" -> false;
                  case "long" -> 0L;
                  default -> null;
                }));
  }

  /** Answers as a board does that has jumped, taken one edit, and jumped again. */
  private static final class EditedBetweenJumps implements Application {
    private final SeqJumps jumps = new SeqJumps();

    EditedBetweenJumps() {
      jumps.add(BEFORE_THE_LOSSES, FIRST_JUMP);
      jumps.add(EDIT, SECOND_JUMP);
    }

    @Override
    public long progress() {
      return SECOND_JUMP;
    }

    @Override
    public boolean isUnchangedInEra() {
      return true;
    }

    @Override
    public boolean hasChangedAfter(long progress) {
      return progress() > jumps.skipGapsAfter(jumps.lastSeqUpTo(progress));
    }

    @Override
    public boolean hasChangedBetweenErasAfter(long progress) {
      return jumps.hasEditBetweenThoseAfter(progress);
    }

    @Override
    public void onMessage(long position, byte[] message, long ticket) {}

    @Override
    public void onView(long position, View view) {}

    @Override
    public byte[] snapshot() {
      return new byte[0];
    }

    @Override
    public void restore(byte[] snapshot) {}
  }
}
