package tessera.routing;

import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.Group;

/**
 * Chooses the {@code try} hint for a client that this server's own replica has answered.
 *
 * <p>A board with light traffic is cheapest at its sequencer. With heavy traffic, the clients'
 * packets alone would fill the sequencer's core, so each client is assigned to one member by
 * rendezvous hashing. All members compute the same assignment, and the loss of a member moves only
 * its own clients. Between the two rates a client stays where it is, so members that measure
 * slightly different rates do not pass it back and forth. Only a slow server sends its clients to a
 * far zone.
 */
final class ClientSpreader {
  private final ServerId self;
  private final MonitoredServers monitoredServers;
  private final Zones zones;

  ClientSpreader(ServerId self, MonitoredServers monitoredServers, Zones zones) {
    this.zones = zones;
    this.self = self;
    this.monitoredServers = monitoredServers;
  }

  /** Returns the server that the client should use from now on, or null if it should stay. */
  @Nullable ServerId hintFor(Request request, Group group) {
    Group.Traffic traffic = group.traffic();
    ServerId best = self;
    if (traffic == Group.Traffic.LIGHT || isAvoided(self, group)) {
      best = group.sequencer();
    } else if (traffic == Group.Traffic.HEAVY && request instanceof Request.Edit edit) {
      best = assignedMember(edit.client(), group);
    }
    boolean stays =
        best == null || self.equals(best) || (zones.isFar(best) && !isAvoided(self, group));
    return stays ? null : best;
  }

  /**
   * Whether the board is so busy, and so many of its members are slow, that they must share its
   * clients all the same. Otherwise the remaining member would get them all and become slow too,
   * and it could not recover for as long as the load lasted.
   */
  boolean usesSlowMembers(@Nullable Group group) {
    if (group == null || group.traffic() == Group.Traffic.LIGHT) {
      return false;
    }
    int slow = 0;
    for (ServerId member : group.roster().servers()) {
      slow += monitoredServers.isSlow(member) ? 1 : 0;
    }
    return slow >= group.roster().majority();
  }

  private boolean isAvoided(ServerId member, Group group) {
    return monitoredServers.isSlow(member) && !usesSlowMembers(group);
  }

  private @Nullable ServerId assignedMember(String client, Group group) {
    ServerId best = null;
    long bestScore = Long.MIN_VALUE;
    for (ServerId member : group.roster().servers()) {
      long score =
          Hashing.xxh3_64().hashLongLongToLong(client.hashCode(), member.name().hashCode());
      if (score >= bestScore && (member.equals(self) || isHealthy(member, group))) {
        best = member;
        bestScore = score;
      }
    }
    return best;
  }

  private boolean isHealthy(ServerId member, Group group) {
    return monitoredServers.isAlive(member)
        && !isAvoided(member, group)
        && group.isWorkingAt(member);
  }
}
