package tessera.discovery;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;

/**
 * The tree along which the directory's edits come down and requests to it go up, as one mirror
 * shows it. Only the roots talk to the directory's members. Every other keeper has a keeper as its
 * parent, and every other server is a leaf.
 */
record KeeperTree(DirectoryMirror mirror) {
  /** The number of the directory's members and of the roots together. */
  private static final int TOP = 12;

  private static final int FAN_OUT = 4;

  /**
   * How many keepers a leaf tries in its own zone, and again in other zones. There must be time to
   * try them all before the first becomes eligible again.
   */
  private static final int KEEPERS_TRIED = 3;

  /** Returns a keeper's ancestors that are not known to be down, nearest first. */
  List<ServerId> ancestorsOf(ServerId keeper) {
    List<ServerId> places = mirror.keepers().stream().filter(each -> !isMember(each)).toList();
    int roots = Math.max(1, TOP - mirror.directory().roster().size());
    var ancestors = new ArrayList<ServerId>();
    for (int place = places.indexOf(keeper); place >= roots; ) {
      place = (place - roots) / FAN_OUT;
      if (isUp(places.get(place))) {
        ancestors.add(places.get(place));
      }
    }
    return ancestors;
  }

  /**
   * Returns the keepers that a leaf may use as its parent, best first. Those in its zone come
   * first, because they are near and are unaffected by the loss of another zone.
   */
  List<ServerId> parentsOf(ServerId leaf, String zone) {
    List<ServerId> keepers = keepersFor(leaf);
    return Stream.concat(
            keepers.stream().filter(keeper -> isIn(zone, keeper)).limit(KEEPERS_TRIED),
            keepers.stream().filter(keeper -> !isIn(zone, keeper)).limit(KEEPERS_TRIED))
        .sorted(Comparator.comparing(this::isMember))
        .toList();
  }

  /**
   * Returns the keepers that are not known to be down, ordered by rendezvous hashing. They thus
   * share the work evenly, and few servers switch when a keeper is added or removed. The
   * directory's members come last.
   */
  List<ServerId> keepersFor(ServerId server) {
    return Stream.concat(mirror.keepers().stream(), mirror.directory().roster().servers().stream())
        .distinct()
        .filter(keeper -> !keeper.equals(server) && isUp(keeper))
        .sorted(
            Comparator.comparing(this::isMember)
                .thenComparingLong(keeper -> weightOf(server, keeper)))
        .toList();
  }

  private static long weightOf(ServerId server, ServerId keeper) {
    return Hashing.xxh3_64().hashLongLongToLong(server.name().hashCode(), keeper.name().hashCode());
  }

  private boolean isMember(ServerId server) {
    return mirror.directory().roster().contains(server);
  }

  private boolean isUp(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    return position != null && !position.isDown();
  }

  private boolean isIn(String zone, ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    return position != null && position.server().zone().equals(zone);
  }
}
