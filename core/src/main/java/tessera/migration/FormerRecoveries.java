package tessera.migration;

import static java.util.Objects.requireNonNullElse;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.base.ClusterId;
import tessera.base.migration.Mandate;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.discovery.Adoption;
import tessera.group.ServerIdentity;
import tessera.group.api.Roster;
import tessera.group.replica.ReplicaManager;

/**
 * Gives a new id to a cluster whose directory was recovered before disk format 11, when that kept
 * the id. Each server derives it alone, from the latest roster of the directory on its disk.
 *
 * <p>Servers that knew the same era of the same side arrive at the same id. One that had missed a
 * recovery arrives at an ancestor's, and then joins as any late server does. Disk formats 6 and 7
 * recorded no time of a recovery, so their sides differ only by their eras.
 */
public final class FormerRecoveries {
  private FormerRecoveries() {}

  /** Must run once the mirror and the replicas have been read, and before anything is sent. */
  public static void upgrade(
      ServerIdentity identity, DirectoryMirror mirror, ReplicaManager groups, Adoption adoption) {
    if (!identity.predatesAncestors()) {
      return;
    }
    Roster latest =
        Stream.of(groups.rosterOf(DirectoryApp.GROUP), groups.rosterInTombstone(DirectoryApp.GROUP))
            .flatMap(Optional::stream)
            .reduce(mirror.directory().roster(), Roster::orLater);
    if (identity.cluster() != 0 && latest.era() > 0) {
      adoption.join(idOf(identity.cluster(), latest));
    } else {
      identity.join(identity.clusterId());
    }
  }

  static ClusterId idOf(long founded, Roster directory) {
    ClusterId id = ClusterId.of(founded);
    for (int era = 1; era <= directory.era(); era++) {
      long forcedMillis = forcedMillisIn(era, directory);
      id = id.descendant(era, Hashing.xxh3_64().hashLongLongLongToLong(founded, era, forcedMillis));
    }
    return id;
  }

  /** Returns when the chain that this roster's past had in that era was forced, or else 0. */
  private static long forcedMillisIn(int era, Roster roster) {
    Mandate mandate = roster.mandate();
    if (mandate == null) {
      return 0;
    } else if (mandate.era() <= era) {
      return mandate.forcedMillis();
    }
    return requireNonNullElse(mandate.descent(), List.<Mandate.Split>of()).stream()
        .filter(split -> split.era() <= era)
        .mapToLong(Mandate.Split::forcedMillis)
        .findFirst()
        .orElse(0);
  }
}
