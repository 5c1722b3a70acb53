package tessera.sim.scale;

import static java.util.Objects.requireNonNull;

import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** The named measurements of one trial, such as {@code calm.syncs.mean}, one per line of text. */
final class Figures {
  private final Map<String, Double> values = new LinkedHashMap<>();

  static Figures parse(List<String> lines) {
    var figures = new Figures();
    for (String line : lines) {
      int space = line.indexOf(' ');
      figures.put(line.substring(0, space), Double.parseDouble(line.substring(space)));
    }
    return figures;
  }

  void put(String name, double value) {
    values.put(name, value);
  }

  /** Records the mean and the worst of a stream that has one value for each server. */
  void putMeanAndWorst(String name, DoubleStream perServer) {
    DoubleSummaryStatistics statistics = perServer.summaryStatistics();
    put(name + ".mean", statistics.getAverage());
    put(name + ".worst", statistics.getMax());
  }

  double get(String name) {
    return requireNonNull(values.get(name), name);
  }

  @Override
  public String toString() {
    return values.entrySet().stream()
        .map(
            entry -> String.format(Locale.ROOT, "%-34s %12.2f\n", entry.getKey(), entry.getValue()))
        .collect(Collectors.joining());
  }
}
