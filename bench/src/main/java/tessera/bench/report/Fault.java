package tessera.bench.report;

/** A server that was {@code killed} or {@code paused}, in seconds from the end of the warm-up. */
public record Fault(String server, String action, int atSecond, int forSeconds) {}
