package tessera.sim;

import static java.util.stream.Collectors.joining;
import static org.junit.platform.engine.discovery.ClassNameFilter.includeClassNamePatterns;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectPackage;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.EngineFilter;
import org.junit.platform.launcher.LauncherDiscoveryRequest;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import tessera.sim.world.ScenarioSeed;
import tessera.sim.world.TraceLogging;

/**
 * Runs the scenario tests with one seed after another. The seed is a system property, so {@code
 * testing/sim/scenarios} starts one such process for each core.
 */
public final class ScenarioRunner implements TestExecutionListener {
  /** Leaves out the simulator's own tests, and the random runs, which draw their own seeds. */
  private static final String SCENARIO_CLASSES = "tessera\\.(?!sim\\.|log\\.LogModel).*Test";

  private static final int MESSAGE_LINES = 12;

  private final long seed;
  private int ran;
  private int failed;
  private int aborted;

  private ScenarioRunner(long seed) {
    this.seed = seed;
  }

  /** Takes the first seed, the last, the step, and a pattern to find in {@code Class#method}. */
  public static void main(String[] args) {
    TraceLogging.select();
    long last = Long.parseLong(args[1]);
    long step = Long.parseLong(args[2]);
    boolean passed = true;
    for (long seed = Long.parseLong(args[0]); seed <= last; seed += step) {
      passed &= new ScenarioRunner(seed).run(Pattern.compile(args[3]));
    }
    System.exit(passed ? 0 : 1);
  }

  private boolean run(Pattern only) {
    System.setProperty(ScenarioSeed.PROPERTY, Long.toString(seed));
    LauncherFactory.create().execute(request(only), this);
    // One write, since several processes share the output.
    System.out.print("seed " + seed + ": " + ran + " run, " + failed + " failed\n");
    return ran + aborted > 0 && failed == 0;
  }

  private static LauncherDiscoveryRequest request(Pattern only) {
    PostDiscoveryFilter byName =
        test -> FilterResult.includedIf(only.matcher(nameOf(test.getSource())).find());
    return LauncherDiscoveryRequestBuilder.request()
        .selectors(selectPackage("tessera"))
        .filters(
            EngineFilter.includeEngines("junit-jupiter"),
            includeClassNamePatterns(SCENARIO_CLASSES),
            byName)
        .build();
  }

  @Override
  public synchronized void executionFinished(TestIdentifier test, TestExecutionResult result) {
    // A test that fails as expected is aborted, and counts neither as passed nor as failed.
    if (test.isTest() && result.getStatus() == TestExecutionResult.Status.ABORTED) {
      aborted++;
    } else if (test.isTest()) {
      ran++;
    }
    if (result.getStatus() == TestExecutionResult.Status.FAILED) {
      failed++;
      System.out.print(report(test, result.getThrowable().orElseThrow()));
    }
  }

  private String report(TestIdentifier test, Throwable failure) {
    String name = nameOf(test.getSource());
    String message =
        failure.toString().lines().limit(MESSAGE_LINES).collect(joining("\n    ", "    ", "\n"));
    String frames =
        Arrays.stream(failure.getStackTrace())
            .filter(frame -> frame.getClassName().matches("tessera\\..*(Test|Story)(\\$.*)?"))
            .map(frame -> "    at " + frame + "\n")
            .collect(joining());
    return "FAILED seed %d %s %s%n%s%s    replay: testing/sim/scenarios --seeds %d --only '%s$' --trace%n"
        .formatted(seed, name, test.getDisplayName(), message, frames, seed, name);
  }

  private static String nameOf(Optional<TestSource> source) {
    if (source.orElse(null) instanceof MethodSource method) {
      return method.getClassName() + "#" + method.getMethodName();
    }
    return source.orElse(null) instanceof ClassSource type ? type.getClassName() + "#.*" : "";
  }
}
