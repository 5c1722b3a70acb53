package tessera.bench.workload;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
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
    String base = changes.remove("extends");
    if (base != null) {
      settings.putAll(load(base, Map.of()).settings);
      settings.keySet().removeIf(key -> key.startsWith(Requirement.PREFIX));
    }
    changes.putIfAbsent("name", source);
    changes.putAll(overrides);
    changes.forEach(
        (key, value) -> {
          boolean must =
              Arrays.stream(Requirement.values()).map(Requirement::setting).anyMatch(key::equals);
          if (settings.put(key, value.strip()) == null && !must) {
            throw new IllegalArgumentException("a workload has no setting '" + key + "'");
          }
        });
    var workload = new Workload(settings);
    workload.validate();
    if (!workload.ladder().isEmpty()) {
      int seconds = workload.ladder().size() * workload.count("rungSeconds");
      settings.put("seconds", Integer.toString(seconds));
    }
    workload.readers().forEach(step -> settings.put("seconds", "" + step.toSecond()));
    return workload;
  }

  public Workload with(String key, String value) {
    var changed = new TreeMap<>(settings);
    changed.put(key, value);
    return new Workload(changed);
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

  /** Whether the machine's size decides {@code coresEach}, which is not a number until then. */
  public boolean hasAutomaticCores() {
    return "auto".equals(settings.get("coresEach"));
  }

  public FaultKind faultKind() {
    return FaultKind.valueOf(requireNonNull(settings.get("fault")).toUpperCase(Locale.ROOT));
  }

  /** The rates of the rungs, if there are any. */
  public List<Double> ladder() {
    return Pattern.compile(" +")
        .splitAsStream(requireNonNull(settings.get("ladder")))
        .filter(rate -> !rate.isEmpty())
        .map(Double::valueOf)
        .toList();
  }

  public List<Step> readers() {
    return Step.parse(requireNonNull(settings.get("readers")));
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
            case "name", "plot", "readers" -> {}
            case "coresEach" ->
                require(value.matches("auto|\\d+"), "coresEach is a number, or auto");
            case "ladder" ->
                require(value.matches("([1-9]\\d* *)*"), "a ladder is a list of rates");
            case "fault" -> {
              List<String> known =
                  Arrays.stream(FaultKind.values()).map(FaultKind::setting).toList();
              require(known.contains(value), "a fault is one of " + known);
            }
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
            "zones",
            "rate",
            "busiestRate",
            "connections",
            "crew",
            "busyCrew",
            "rungSeconds",
            "faultTimes",
            "surgeThreads",
            "burstTimes",
            "seconds")) {
      require(count(key) >= 1, key + " must be 1 or more");
    }
    require(
        count("minCalls") >= 2 && count("minCalls") <= count("maxCalls"),
        "minCalls must be from 2 to maxCalls");
    require(count("servers") >= 3, "a cluster has 3 servers or more");
    require(number("share") > 0, "share must be above 0");
    require(count("rest") <= count("warmup"), "the rest is part of the warm-up");
    int lastFault = count("faultAt") + (count("faultTimes") - 1) * count("faultEvery");
    require(
        faultKind() == FaultKind.NONE || lastFault + count("faultFor") <= count("seconds"),
        "the faults must end within the run's seconds");
    require(number("strayPercent") <= 100, "strayPercent is up to 100");
    require(count("noteBytes") <= 4_096, "a note takes up to 4,096 bytes");
    require(
        number("bookingsAndCancellationsPercent")
                + number("movesPercent")
                + number("replansPercent")
            <= 100,
        "bookings, cancellations, moves and replans come to more than 100%");
  }

  private static Map<String, String> read(String source) throws IOException {
    Path file = Path.of(source);
    InputStream builtIn = Workload.class.getResourceAsStream(source + ".properties");
    require(
        builtIn != null || Files.isRegularFile(file),
        "the workload '" + source + "' is no file, and none of those in bench/README.md");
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
