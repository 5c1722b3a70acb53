package tessera.bench.report;

import tessera.bench.workload.Step;

/** Says what the edits waited, and what the servers computed, during a step of the readers. */
public final class StepLine {
  private StepLine() {}

  /** The first second is left out, since the step before may reach into it. */
  public static String of(Report report, Step step) {
    int from = Math.min(step.fromSecond() + 1, step.toSecond() - 1);
    LatencyHistogram waits = report.between(from, step.toSecond()).waits();
    double cpuSeconds = report.observed().series().sum("cpu_seconds_total", from, step.toSecond());
    return Text.format(
        "%-10s edits %s/%s ms, %.1f cores |",
        step.action(),
        Text.millis(waits.millisAt(50)),
        Text.millis(waits.millisAt(99)),
        cpuSeconds / (step.toSecond() - from));
  }
}
