package tessera.group.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.base.Build;
import tessera.base.Decoder;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.group.api.Application;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.GroupSettings;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.group.message.GroupMessage;
import tessera.group.message.MembershipBatch;
import tessera.group.replica.ReplicaManager;
import tessera.link.Links;
import tessera.liveness.Liveness;
import tessera.log.Lineage;
import tessera.log.LogSettings;
import tessera.log.SegmentedLog;
import tessera.runtime.Clock;

/**
 * One process with a production replica and log, which takes a step, finishes a sync or sends its
 * messages only when the test says so. On a busy server those happen in any order, because a
 * replica's step may wait for many turns. In the simulator it rarely waits at all.
 */
final class BareReplica {
  private static final GroupId GROUP = new GroupId(1);
  private static final long SEED = Long.getLong("tessera.seed", 7);
  private static final long TURN_NANOS = MILLISECONDS.toNanos(1);

  /** Enough for several view changes, and too few for a coordinator to give up on one. */
  private static final int MAX_TURNS = 5_000;

  private final Member self;
  private final Clock clock = new Clock();
  private final Metrics metrics = new Metrics();
  private final ManualDisk disk;
  private final ManualLinks links = new ManualLinks();
  private final ManualLiveness liveness = new ManualLiveness();
  private final SegmentedLog log;
  private final ReplicaManager manager;
  private @Nullable Group group;

  /** Starts a process with an empty disk. */
  BareReplica(String name, long incarnation) {
    this(new Member(new ServerId(name), incarnation), new ManualDisk());
  }

  private BareReplica(Member self, ManualDisk disk) {
    long incarnation = self.incarnation();
    var random = new SplittableRandom(31 * SEED + incarnation);
    this.self = self;
    this.disk = disk;
    this.log =
        SegmentedLog.recover(
            disk, Build.named("test"), LogSettings.DEFAULT.forDisk(0), clock, random, metrics);
    Lineage lineage = Lineage.enter(log, disk.bootMark(), incarnation);
    this.manager =
        new ReplicaManager(
            self, lineage, links, liveness, log, GroupSettings.DEFAULT, clock, random, metrics);
    manager.start(
        opened -> {
          group = opened;
          return new Stateless();
        });
  }

  /** Leaves the replicas at rest in their first view, with the first as its sequencer. */
  static void found(BareReplica... founders) {
    List<Member> members = Stream.of(founders).map(founder -> founder.self).toList();
    var roster = new Roster(members.stream().map(Member::server).toList());
    for (int i = 0; i < founders.length; i++) {
      Stream.of(founders).limit(i).forEach(founders[i]::meet);
      founders[i].manager.found(GROUP, roster, members);
    }
    runUntil(() -> Stream.of(founders).allMatch(BareReplica::isMember), founders);
  }

  /** Lets these replicas work, and talk to each other. It stops right after the deciding step. */
  static void runUntil(BooleanSupplier condition, BareReplica... running) {
    assertThat(run(condition, running)).as("the condition came to hold").isTrue();
  }

  static void runForSeconds(BareReplica... running) {
    run(() -> false, running);
  }

  private static boolean run(BooleanSupplier condition, BareReplica... running) {
    for (int turn = 0; turn < MAX_TURNS; turn++) {
      for (BareReplica replica : running) {
        replica.clock.advance(replica.clock.nanos() + TURN_NANOS, 0);
        replica.clock.runDueTimers();
        replica.step();
        if (condition.getAsBoolean()) {
          return true;
        }
        replica.sync();
        Stream.of(running).forEach(replica::sendTo);
      }
    }
    return false;
  }

  /** Starts another process on what this one has synced. This one must not be used again. */
  BareReplica restart(long incarnation) {
    return new BareReplica(new Member(server(), incarnation), disk);
  }

  /** Begins a session at both ends. */
  void meet(BareReplica other) {
    links.beginSession(other.self);
    other.links.beginSession(self);
  }

  void suspect(BareReplica other) {
    liveness.judge(other.server(), Liveness.Verdict.SUSPECTED);
  }

  void trust(BareReplica other) {
    liveness.judge(other.server(), Liveness.Verdict.ALIVE);
  }

  /** Takes steps until none is due. */
  void step() {
    do {
      manager.flush();
    } while (manager.wantsFlush());
  }

  /** Writes and syncs all that is awaited, without a step. */
  void sync() {
    do {
      log.flush();
    } while (disk.finishNext() || log.wantsFlush());
  }

  /** Hands over all that is pending for the other, and returns the membership messages. */
  List<GroupMessage> sendTo(BareReplica other) {
    var sent = new ArrayList<GroupMessage>();
    for (var next = links.poll(other.self); next != null; next = links.poll(other.self)) {
      if (next.protocol() == Links.Protocol.MEMBERSHIP_BATCH) {
        MembershipBatch.read(new Decoder(next.bytes()))
            .items()
            .forEach(item -> sent.add(item.message()));
      }
      other.links.receive(self, next);
    }
    return sent;
  }

  /** Hands over a membership message that the test has made. */
  void sendTo(BareReplica other, GroupMessage message) {
    var batch = new MembershipBatch(List.of(new MembershipBatch.Item(GROUP.number(), message)));
    other.links.receive(
        self, new ManualLinks.Message(Links.Protocol.MEMBERSHIP_BATCH, 0, batch.toBytes()));
  }

  ServerId server() {
    return self.server();
  }

  Group group() {
    return requireNonNull(group);
  }

  boolean isMember() {
    return group != null && group.status() == Group.Status.MEMBER;
  }

  long count(String counter) {
    return metrics.value(counter);
  }

  private static final class Stateless implements Application {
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
