package tessera.torture;

import java.io.IOException;
import java.nio.file.Files;
import picocli.CommandLine.Option;
import tessera.torture.check.Checker;
import tessera.torture.record.RecordFolder;

/** Checks a record, and writes the report and the timeline into its folder. */
final class Verdict {
  // This keeps a starved machine from failing a run that gave no wrong answer. It is off because a
  // real stall would then pass too. Turn it on if the machine is shared, or if the faults are not
  // listed. The gain was not measured. See journal/decisions/promise-checker.md.
  @Option(
      names = "--report-timing",
      description =
          "Only report missed times, without failing: for a starved machine, or a record whose"
              + " faults are not listed.")
  boolean reportTiming;

  /** Returns the exit code. */
  int on(RecordFolder folder) throws IOException {
    var checker = new Checker(folder, !reportTiming);
    String report = checker.report();
    Files.writeString(folder.path().resolve("report.txt"), report);
    var timeline = Files.writeString(folder.path().resolve("timeline.svg"), checker.timeline());
    System.out.println("\n" + report + "Timeline: " + timeline);
    return checker.passed() ? 0 : Torture.BROKEN;
  }
}
