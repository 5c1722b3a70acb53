package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The numbers of admission control. journal/decisions/admission.md has the runs that are cited
 * here.
 *
 * @param window bounds the weight of the open edits. One subject can take half of it, which allows
 *     40,000 edits a second when each takes 100 ms. Tighter limits only cost throughput
 * @param editsPerTurn every follower must process in its next turn what one turn admits. With 256 a
 *     saturated server had thousands of edits in flight, and with 64 some hundreds
 * @param editsPerBackloggedTurn applies to a turn that left datagrams unread. It is not zero, or
 *     the clients of a server that follows many busy boards would starve
 * @param longWaitNanos a queue in which edits wait less than this is never taken for overload
 * @param maxWaiting bounds the memory of the queue
 * @param maxWaitingInOverload how many edits of an overloaded subject may wait for a turn. It keeps
 *     the next few turns busy when requests arrive in batches
 */
public record AdmissionSettings(
    int window,
    int editsPerTurn,
    int editsPerBackloggedTurn,
    long longWaitNanos,
    int maxWaiting,
    int maxWaitingInOverload) {

  public static final AdmissionSettings DEFAULT =
      new AdmissionSettings(8_192, 128, 32, MILLISECONDS.toNanos(500), 1 << 16, 512);
}
