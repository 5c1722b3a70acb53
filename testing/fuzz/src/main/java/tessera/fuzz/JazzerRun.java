package tessera.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Runs Jazzer on one target, in a separate JVM. The corpus stays in {@code work}, so a later run
 * continues where this one ended.
 */
record JazzerRun(Targets target, long inputs, Path work, Path findings) {
  /**
   * One input in this many runs with comparisons traced, which is slow but gets past magic values.
   */
  private static final int TRACED_SHARE = 10;

  /**
   * The result of a run.
   *
   * @param taken how many inputs the decoder accepted
   * @param edges the branches, of Tessera and of the target, that the corpus reaches
   */
  record Result(boolean isClean, long inputs, long taken, long edges, Duration time) {}

  Path log() {
    return work.resolve("log");
  }

  Result execute() throws IOException, InterruptedException {
    Path corpus = Files.createDirectories(work.resolve("corpus"));
    List<byte[]> seeds = target.make().seeds();
    for (int i = 0; i < seeds.size(); i++) {
      Files.write(corpus.resolve("seed-" + i), seeds.get(i));
    }
    Files.createDirectories(findings);
    long startNanos = System.nanoTime();
    Files.deleteIfExists(log());
    long traced = inputs / TRACED_SHARE;
    boolean isClean = jazzer(corpus, "cov:cmp", traced) && jazzer(corpus, "cov", inputs - traced);
    return new Result(
        isClean,
        numbersAfter("\nDone").sum(),
        numbersAfter(Driver.TAKEN).sum(),
        numbersAfter(" cov:").max().orElse(0),
        Duration.ofNanos(System.nanoTime() - startNanos));
  }

  /** Runs Jazzer, and returns true if it found no failure. */
  private boolean jazzer(Path corpus, String trace, long runs)
      throws IOException, InterruptedException {
    Process jazzer =
        new ProcessBuilder(command(corpus, trace, runs))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(jazzer::destroyForcibly));
    return jazzer.waitFor() == 0 && !Files.readString(log(), ISO_8859_1).contains("DEDUP_TOKEN");
  }

  private List<String> command(Path corpus, String trace, long runs) {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xmx192m",
        "-XX:+UseSerialGC",
        "-XX:MaxJavaStackTraceDepth=8", // Most inputs end in an exception.
        "-Dio.netty.leakDetection.level=disabled",
        "-cp",
        System.getProperty("java.class.path"),
        "com.code_intelligence.jazzer.Jazzer",
        "--target_class=" + Driver.class.getName(),
        "--target_args=" + target.name(),
        "--mutator_framework=false",
        "--instrumentation_includes=tessera.**",
        "--instrumentation_excludes=tessera.fuzz.**",
        "--custom_hook_includes=tessera.**",
        "--custom_hook_excludes=tessera.fuzz.**",
        "--reproducer_path=" + work,
        "-artifact_prefix=" + findings + "/",
        "--keep_going=8",
        "--trace=" + trace,
        "-runs=" + runs,
        "-mutate_depth=2", // With more changes at once, next to no JSON is still JSON.
        "-max_len=" + target.maxInputBytes(),
        "-timeout=20",
        "-report_slow_units=20",
        "-print_final_stats=1",
        corpus.toString(),
        findings.toString());
  }

  private LongStream numbersAfter(String label) throws IOException {
    return Pattern.compile(label + " +([0-9]+)")
        .matcher(Files.readString(log(), ISO_8859_1))
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)));
  }
}
