package tessera.server.backup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Compares the running hashes of one board's replicas. On a busy board no two are observed at the
 * same {@code seq}, so each is compared with the hash that the most advanced replica's history
 * records for that {@code seq}.
 */
public final class ReplicaAudit {
  /** One server's report on its replica. */
  public record Sighting(String server, long seq, String hash, String status) {}

  /** One server's history. */
  public interface History {
    Optional<String> hashAt(String server, String board, long seq);
  }

  /** The result of a comparison, from best to worst. */
  public enum Verdict {
    AGREES,
    INCOMPLETE,
    DIFFERS
  }

  /** A verdict, with an explanation unless the replicas agree. */
  public record Finding(Verdict verdict, String grounds) {
    /** Returns the finding for a board on which no difference was seen. */
    static Finding lacking(List<String> uncompared) {
      return uncompared.isEmpty()
          ? new Finding(Verdict.AGREES, "")
          : new Finding(Verdict.INCOMPLETE, "could not compare " + String.join(", ", uncompared));
    }
  }

  private ReplicaAudit() {}

  public static Finding judge(
      String board, List<String> roster, List<Sighting> sightings, History history) {
    var differences = new ArrayList<String>();
    var unseen = new ArrayList<>(roster);
    Map<Long, String> hashes = new TreeMap<>();
    List<Sighting> furthestFirst =
        sightings.stream()
            .filter(replica -> !replica.status().equals("catching_up"))
            .sorted(Comparator.comparingLong(Sighting::seq).reversed())
            .toList();
    for (Sighting replica : furthestFirst) {
      Sighting furthest = furthestFirst.get(0);
      hashes.putIfAbsent(furthest.seq(), furthest.hash());
      String expected =
          hashes.computeIfAbsent(
              replica.seq(), seq -> history.hashAt(furthest.server(), board, seq).orElse(null));
      if (replica.status().equals("diverged")) {
        differences.add(replica.server() + " was outvoted, and is being rebuilt");
      } else if (expected != null && !expected.equals(replica.hash())) {
        differences.add(
            "at seq %d, %s has %s and %s has %s"
                .formatted(
                    replica.seq(), replica.server(), replica.hash(), furthest.server(), expected));
      } else if (expected != null) {
        unseen.remove(replica.server());
      }
    }
    if (!differences.isEmpty()) {
      return new Finding(Verdict.DIFFERS, String.join("; ", differences));
    }
    return Finding.lacking(unseen);
  }
}
