package tessera.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** What the readers do for some seconds, which are counted from the start of their first step. */
public record Step(Step.Action action, int fromSecond, int toSecond) {
  /** Each has a limit for its p99, in milliseconds. */
  public enum Action {
    /** Nobody reads. The feed's consumers keep their cursors, and fall behind. */
    CALM(Double.POSITIVE_INFINITY),
    /** The consumers read without a limit for their lag, as they must at first and after a rest. */
    CATCH_UP(Double.POSITIVE_INFINITY),
    /** The same, but the time from an edit until a consumer has it is judged. */
    FOLLOW(2_000),
    PAST(100),
    LIST(200),
    /** For a vessel that one board has. */
    SEARCH(1_500),
    /** For a vessel that every board has. */
    SEARCH_ALL(1_500),
    /** Past states of a board that is as large as any can be. Making it takes time of its own. */
    LARGEST(2_000);

    public final double limitMillis;

    Action(double limitMillis) {
      this.limitMillis = limitMillis;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Parses a list such as {@code calm:20 follow:30}. */
  public static List<Step> parse(String text) {
    var steps = new ArrayList<Step>();
    int second = 0;
    for (String word : text.isBlank() ? new String[0] : text.strip().split(" +", -1)) {
      Action action =
          Arrays.stream(Action.values())
              .filter(it -> word.matches(it + ":[1-9]\\d{0,5}"))
              .findAny()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "write a step as NAME:SECONDS, with one of "
                              + Arrays.toString(Action.values())));
      int end = second + Integer.parseInt(word.substring(word.indexOf(':') + 1));
      steps.add(new Step(action, second, end));
      second = end;
    }
    return steps;
  }

  public int seconds() {
    return toSecond - fromSecond;
  }
}
