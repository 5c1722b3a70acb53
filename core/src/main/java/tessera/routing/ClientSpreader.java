package tessera.routing;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.liveness.Vitals;

/**
 * Chooses the {@code try} hint for a client that this server's own replica has answered.
 *
 * <p>A board with light traffic is cheapest at its sequencer. With heavy traffic, the clients'
 * packets alone would fill the sequencer's core, so each client is assigned to one member by
 * rendezvous hashing. All members compute the same assignment, and the loss of a member moves only
 * its own clients. Between the two rates a client stays where it is, so members that measure
 * slightly different rates do not pass it back and forth. Only a slow server sends its clients to a
 * far zone.
 *
 * <p>Members differ in their other work. One that is full therefore passes some of its clients to
 * one that has time, and gets none from one that is less full.
 */
final class ClientSpreader {
  /** One client in so many is passed on in each second, which is how long vitals take to tell. */
  private static final int CLIENTS_PER_RELIEF = 4;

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
    } else if (request instanceof Request.Edit edit) {
      best = reliefFor(edit, group);
      if (best == null && traffic == Group.Traffic.HEAVY) {
        best = assignedMember(edit.client(), group);
      }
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

  private @Nullable ServerId reliefFor(Request.Edit edit, Group group) {
    Vitals own = monitoredServers.vitals(self);
    if (!own.isFull()) {
      return null;
    }
    long draw =
        Hashing.xxh3_64().hashLongLongToLong(edit.client().hashCode(), edit.atMillis() / 1_000);
    if (draw % CLIENTS_PER_RELIEF != 0) {
      return null;
    }
    return group.roster().servers().stream()
        .filter(it -> own.isRelievedBy(monitoredServers.vitals(it)) && isHealthy(it, group))
        .min(Comparator.comparingInt(it -> monitoredServers.vitals(it).busyPercent()))
        .orElse(null);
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
    return best == null || isFullerThanSelf(best) ? self : best;
  }

  private boolean isFullerThanSelf(ServerId member) {
    Vitals theirs = monitoredServers.vitals(member);
    return theirs.isFull() && theirs.busyPercent() > monitoredServers.vitals(self).busyPercent();
  }

  private boolean isHealthy(ServerId member, Group group) {
    return monitoredServers.isAlive(member)
        && !isAvoided(member, group)
        && group.isWorkingAt(member);
  }
}
