package tessera.bench.workload;

import java.util.List;

/**
 * One board of a run.
 *
 * @param rate the edits a second that are due on it
 * @param watchers how many planners watch it
 * @param roster the servers that it is pinned to, if any
 */
public record BoardPlan(
    String id,
    String port,
    int replicas,
    int calls,
    double rate,
    boolean busy,
    int watchers,
    List<String> roster) {}
