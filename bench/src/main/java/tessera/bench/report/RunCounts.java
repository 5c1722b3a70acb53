package tessera.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The counts and histograms of one thread, one machine or a whole run. They can be merged without
 * loss.
 */
public final class RunCounts {
  private static final int MAX_EXAMPLES = 20;

  @JsonProperty private Map<Kind, LatencyHistogram> waits = new EnumMap<>(Kind.class);
  @JsonProperty private long wrongAnswers;
  @JsonProperty private List<String> wrongExamples = new ArrayList<>();
  @JsonProperty private Map<String, Long> givenUp = new TreeMap<>();
  @JsonProperty private Map<String, Long> counts = new TreeMap<>();

  /** One entry for each second, from the start of the warm-up. */
  @JsonProperty private List<Second> timeline = new ArrayList<>();

  /** Further counts that are summed over machines. */
  public enum Count {
    BOARDS,
    CONNECTIONS,
    WATCHES,
    EXTRA_CONNECTIONS,
    RESENDS,
    RETRIES,
    BOARDS_CHECKED,
    REPLICAS_CHECKED,
    GENERATOR_THREADS,
    GENERATOR_CPU_MILLIS,
    GENERATOR_STARVED_MILLIS
  }

  public LatencyHistogram waits(Kind kind) {
    return waits.computeIfAbsent(kind, unused -> new LatencyHistogram());
  }

  public Second second(int index) {
    while (timeline.size() <= index) {
      timeline.add(new Second());
    }
    return timeline.get(index);
  }

  public void addWrong(String what) {
    wrongAnswers++;
    addExample(what);
  }

  public void countGivenUp(String reason) {
    givenUp.merge(reason, 1L, Long::sum);
  }

  public void count(Count what, long more) {
    counts.merge(what.name(), more, Long::sum);
  }

  public long count(Count what) {
    return counts.getOrDefault(what.name(), 0L);
  }

  /** Returns this. */
  public RunCounts add(RunCounts other) {
    other.waits.forEach((kind, more) -> waits(kind).add(more));
    wrongAnswers += other.wrongAnswers;
    other.wrongExamples.forEach(this::addExample);
    other.givenUp.forEach((reason, more) -> givenUp.merge(reason, more, Long::sum));
    other.counts.forEach((what, more) -> counts.merge(what, more, Long::sum));
    for (int i = 0; i < other.timeline.size(); i++) {
      second(i).add(other.timeline.get(i));
    }
    return this;
  }

  public long wrongAnswers() {
    return wrongAnswers;
  }

  /** Edits that were never confirmed, the warm-up's included. */
  public long unanswered() {
    return timeline.stream().mapToLong(second -> second.waits().unanswered()).sum();
  }

  List<String> wrongExamples() {
    return wrongExamples;
  }

  Map<String, Long> givenUp() {
    return givenUp;
  }

  List<Second> timeline() {
    return timeline;
  }

  private void addExample(String what) {
    if (wrongExamples.size() < MAX_EXAMPLES) {
      wrongExamples.add(what);
    }
  }
}
