package tessera.bench.workload;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** A workload's settings. {@code peak.properties} explains each, and gives the defaults. */
public final class Workload {
  private final Map<String, String> settings;

  private Workload(Map<String, String> settings) {
    this.settings = settings;
  }

  /**
   * Reads a workload.
   *
   * @param source a file, or the name of a workload that is built in
   */
  public static Workload load(String source, Map<String, String> overrides) throws IOException {
    Map<String, String> settings = read("peak");
    Map<String, String> changes = read(source);
    changes.putIfAbsent("name", source);
    changes.putAll(overrides);
    changes.forEach(
        (key, value) -> {
          if (settings.put(key, value.strip()) == null) {
            throw new IllegalArgumentException("a workload has no setting '" + key + "'");
          }
        });
    var workload = new Workload(settings);
    workload.validate();
    return workload;
  }

  public Map<String, String> settings() {
    return Collections.unmodifiableMap(settings);
  }

  public double number(String key) {
    return Double.parseDouble(requireNonNull(settings.get(key), key));
  }

  public int count(String key) {
    return (int) number(key);
  }

  /** How often boards have 3, 5, 7 and 9 replicas. */
  int[] replicaRatio() {
    return Pattern.compile(":")
        .splitAsStream(requireNonNull(settings.get("replicas")))
        .mapToInt(Integer::parseInt)
        .toArray();
  }

  private void validate() {
    settings.forEach(
        (key, value) -> {
          switch (key) {
            case "name" -> {}
            case "replicas" ->
                require(
                    value.matches("(?=.*[1-9])\\d{1,6}(:\\d{1,6}){0,3}"),
                    "replicas is a ratio such as 50:35:10:5");
            default -> require(value.matches("\\d+(\\.\\d+)?"), key + " takes a number");
          }
        });
    for (String key :
        List.of(
            "boards",
            "ports",
            "rate",
            "busiestRate",
            "connections",
            "crew",
            "busyCrew",
            "seconds")) {
      require(count(key) >= 1, key + " must be 1 or more");
    }
    require(
        count("minCalls") >= 2 && count("minCalls") <= count("maxCalls"),
        "minCalls must be from 2 to maxCalls");
    require(count("noteBytes") <= 4_096, "a note takes up to 4,096 bytes");
    require(
        number("bookingsAndCancellationsPercent") + number("movesPercent") <= 100,
        "bookings, cancellations and moves come to more than 100%");
  }

  private static Map<String, String> read(String source) throws IOException {
    Path file = Path.of(source);
    InputStream builtIn = Workload.class.getResourceAsStream(source + ".properties");
    require(
        builtIn != null || Files.isRegularFile(file),
        "the workload '" + source + "' is no file, and neither 'peak' nor 'smoke'");
    var properties = new Properties();
    try (InputStream in = builtIn != null ? builtIn : Files.newInputStream(file)) {
      properties.load(in);
    }
    var settings = new TreeMap<String, String>();
    properties.forEach((key, value) -> settings.put(key.toString(), value.toString()));
    return settings;
  }

  private static void require(boolean holds, String advice) {
    if (!holds) {
      throw new IllegalArgumentException(advice);
    }
  }
}
