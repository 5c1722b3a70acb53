package tessera.routing;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.Roster;
import tessera.link.Distance;
import tessera.link.Links;

/**
 * Knows which zones are far from this server's. Any member needs one round trip between zones for
 * an edit, so asking a distant sequencer would add a second. Where zones are near each other, the
 * sequencer is quicker, and takes fewer messages.
 */
public final class Zones {
  private final String own;
  private final Function<ServerId, @Nullable String> mirrored;
  private final Links links;
  private final Map<String, String> learned = new HashMap<>();
  private final Map<String, Distance> distances = new HashMap<>();

  /**
   * Creates the table for a server in the zone {@code own}.
   *
   * @param mirrored gives the zone of each server that this one's mirror lists
   */
  public Zones(String own, Function<ServerId, @Nullable String> mirrored, Links links) {
    this.own = own;
    this.mirrored = mirrored;
    this.links = links;
    distances.put(own, Distance.NEAR);
  }

  /** Notes the zone of a server that the mirror lacks. */
  public void learn(ServerId server, String zone) {
    learned.put(server.name(), zone);
  }

  /** Returns the given rank, or that of a member in this zone if the given one is far away. */
  int nearestTo(int rank, Roster roster) {
    if (roster.size() > 1 && isFar(roster.server(rank))) {
      for (int other = 0; other < roster.size(); other++) {
        if (own.equals(zoneOf(roster.server(other)))) {
          return other;
        }
      }
    }
    return rank;
  }

  boolean isAnyFar() {
    return distances.containsValue(Distance.FAR);
  }

  /** One near server makes its whole zone near, so that a new link under load misleads nobody. */
  boolean isFar(ServerId server) {
    String zone = zoneOf(server);
    if (zone == null || distances.get(zone) == Distance.NEAR) {
      return false;
    }
    Distance measured = links.distanceTo(server);
    if (measured != Distance.UNKNOWN) {
      distances.put(zone, measured);
    }
    return distances.get(zone) == Distance.FAR;
  }

  private @Nullable String zoneOf(ServerId server) {
    String zone = mirrored.apply(server);
    return zone != null ? zone : learned.get(server.name());
  }
}
