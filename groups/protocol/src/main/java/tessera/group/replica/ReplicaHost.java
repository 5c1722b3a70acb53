package tessera.group.replica;

import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.Application;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.SetAsideCopy;
import tessera.group.peer.MembershipBatcher;
import tessera.group.peer.SyncBatcher;
import tessera.group.schedule.StepScheduler;
import tessera.group.schedule.TrafficMeter;
import tessera.group.store.Tombstone;
import tessera.link.Links;
import tessera.runtime.Clock;

/** The services that a replica needs from the server that holds it. */
interface ReplicaHost {
  Clock clock();

  StepScheduler scheduler();

  SyncBatcher syncs();

  TrafficMeter newTrafficMeter(GroupId id);

  Application open(Group group);

  Links.Channel channel(ServerId server, GroupId id, Links.Source source);

  MembershipBatcher.GroupSlot groupSlot(
      ServerId server, GroupId id, MembershipBatcher.MessageSource messageSource);

  /** Notes that this process begins an issued era, and returns false if it has done so before. */
  boolean recordStart(GroupId id, Roster first);

  /** Tells a server that it is not a peer in this group, and sends the roster that shows it. */
  void sendNotice(ServerId server, GroupId id);

  /**
   * Must {@link GroupReplica#dissolve} the replica. If there is a cause, it first sets the log
   * aside.
   */
  void onRetired(GroupId id, Tombstone tombstone, SetAsideCopy.@Nullable Cause cause);
}
