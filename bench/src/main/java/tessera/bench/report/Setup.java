package tessera.bench.report;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The configuration and environment of a run.
 *
 * @param parts which of the run's load machines this covers, counted from 1
 */
public record Setup(
    String run,
    List<Integer> parts,
    int ofParts,
    String startedAt,
    String machine,
    int servers,
    double scale,
    double size,
    Map<String, String> workload) {
  String name() {
    return requireNonNull(workload.get("name"));
  }

  int seconds(String setting) {
    return (int) number(setting);
  }

  double number(String setting) {
    return Double.parseDouble(requireNonNull(workload.get(setting)));
  }

  List<String> words(String setting) {
    return Stream.of(workload.getOrDefault(setting, "").split(" +", -1))
        .filter(word -> !word.isEmpty())
        .toList();
  }
}
