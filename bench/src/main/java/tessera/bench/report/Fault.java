package tessera.bench.report;

import tessera.bench.workload.FaultKind;

/** A fault injected into a server. Times are in seconds from the end of the warm-up. */
public record Fault(String server, FaultKind harm, int atSecond, int forSeconds) {
  public int endSecond() {
    return atSecond + forSeconds;
  }

  public String title() {
    return server + " " + harm.description;
  }
}
