package tessera.bench.workload;

/**
 * One board of a run.
 *
 * @param rate the edits a second that are due on it
 * @param extraWatchers how many watch it because it is among the hottest
 */
public record BoardPlan(
    String id,
    String port,
    int replicas,
    int calls,
    double rate,
    boolean busy,
    int extraWatchers) {}
