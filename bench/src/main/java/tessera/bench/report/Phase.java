package tessera.bench.report;

/**
 * An interval of a run in Unix seconds, without its end. The letters that begin its name choose its
 * limits, so that {@code calm} and {@code calm-2} have the same ones.
 */
public record Phase(String name, long from, long to) {
  /** Parses {@code NAME:FROM:TO}, or {@code NAME:FROM:+SECONDS}. */
  public static Phase parse(String text) {
    if (!text.matches("[^:]+:\\d+:\\+?\\d+")) {
      throw new IllegalArgumentException("a phase is NAME:FROM:TO, and not " + text);
    }
    String[] words = text.split(":", -1);
    long from = Long.parseLong(words[1]);
    long to = Long.parseLong(words[2]) + (words[2].startsWith("+") ? from : 0);
    if (to <= from) {
      throw new IllegalArgumentException(text + " does not end after it begins");
    }
    return new Phase(words[0], from, to);
  }

  String kind() {
    return name.replaceAll("[^a-z].*", "");
  }

  long seconds() {
    return to - from;
  }
}
