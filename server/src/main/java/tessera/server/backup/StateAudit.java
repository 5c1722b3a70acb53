package tessera.server.backup;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.server.backup.ReplicaAudit.Finding;
import tessera.server.backup.ReplicaAudit.Verdict;

/**
 * Compares the SHA-256 of one board's replicas at one {@code seq}. No replica keeps a former state,
 * so on a busy board all are asked for a {@code seq} that is still to come. If one has passed it
 * before the request arrives, the next round aims further ahead.
 */
public final class StateAudit {
  private static final int MAX_ROUNDS = 10;
  private static final int LEAD_FACTOR = 4;

  /**
   * One replica's answer.
   *
   * @param sha256 null if the replica had passed the chosen {@code seq}, or did not reach it in
   *     time
   */
  public record Sample(String server, long seq, @Nullable String sha256) {}

  /** The replicas of one board. */
  public interface Replicas {
    /** Asks them all at once, and leaves out those that refuse or do not answer. */
    List<Sample> sampleAt(long seq);
  }

  private StateAudit() {}

  /** The first round asks for {@code seenSeq}, which is enough for a quiet board. */
  public static Finding judge(List<String> roster, long seenSeq, Replicas replicas) {
    List<Sample> mostCompared = List.of();
    long lead = 0;
    for (int round = 0; round < MAX_ROUNDS; round++) {
      long target = round == 0 ? seenSeq : furthest(replicas.sampleAt(0)) + lead;
      List<Sample> samples = replicas.sampleAt(target);
      for (List<Sample> level : digestsBySeq(samples)) {
        Optional<String> difference = differenceIn(level);
        if (difference.isPresent()) {
          return new Finding(Verdict.DIFFERS, difference.get());
        }
        mostCompared = level.size() > mostCompared.size() ? level : mostCompared;
      }
      boolean wasMissed = furthest(samples) > target;
      if (mostCompared.size() >= samples.size() || (!wasMissed && lead == 0)) {
        break;
      }
      lead = wasMissed && round > 0 ? LEAD_FACTOR * Math.max(1, lead) : 0;
    }
    List<String> compared = mostCompared.stream().map(Sample::server).toList();
    return Finding.lacking(roster.stream().filter(server -> !compared.contains(server)).toList());
  }

  private static long furthest(List<Sample> samples) {
    return samples.stream().mapToLong(Sample::seq).max().orElse(0);
  }

  private static Iterable<List<Sample>> digestsBySeq(List<Sample> samples) {
    return new TreeMap<>(
            samples.stream().filter(it -> it.sha256() != null).collect(groupingBy(Sample::seq)))
        .values();
  }

  private static Optional<String> differenceIn(List<Sample> level) {
    if (level.stream().map(Sample::sha256).distinct().count() == 1) {
      return Optional.empty();
    }
    return Optional.of(
        level.stream()
            .sorted(Comparator.comparing(Sample::server))
            .map(it -> it.server() + " has " + it.sha256())
            .collect(joining(", ", "at seq " + level.get(0).seq() + " the SHA-256 differs: ", "")));
  }
}
