package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Every number of admission control. journal/admission.md has the runs that are cited here.
 *
 * @param targetNanos an admitted edit that takes longer than this has stood in queues. It is below
 *     the silence of 375 ms after which a server is suspected. With 100 ms, a saturated core never
 *     recovered from a surge
 * @param initialWindow how many edits an idle board may have open. It covers what the busiest
 *     planned board, at 2,000 edits a second, receives in 16 ms
 * @param minWindow how many edits a board may have open however late they are. 128 was no better
 * @param maxWindow how many edits a board may have open at most. This allows 16,000 edits a second
 *     at the target latency
 * @param serverWindow with this many edits open and no prompt confirmation, each board may have
 *     only one open. It is twice what a server has open at 11,000 edits a second and 100 ms
 * @param promptNanos a confirmation within this time is prompt, and counts for as long. With 250 ms
 *     a flood over a thousand boards got 8,000 edits ahead before it was noticed
 * @param editsPerTurn every follower must process in its next turn what one turn admits. With 256 a
 *     saturated server had thousands of edits in flight, and with 64 some hundreds
 * @param editsPerBackloggedTurn applies to a turn that left datagrams unread. It is not zero, or
 *     the clients of a server that follows many busy boards would starve
 * @param burstWaitNanos how long an edit may wait for admission. It outlasts a failover, which took
 *     up to 0.7 s on one-core machines, so that neither a failover nor a burst causes refusals
 * @param overloadedWaitNanos replaces that limit for a subject that was recently refused. It is
 *     half of the 100 ms within which refusals must arrive under overload
 * @param maxWaiting bounds the memory of the queue
 */
public record AdmissionSettings(
    long targetNanos,
    int initialWindow,
    int minWindow,
    int maxWindow,
    int serverWindow,
    long promptNanos,
    int editsPerTurn,
    int editsPerBackloggedTurn,
    long burstWaitNanos,
    long overloadedWaitNanos,
    int maxWaiting) {

  public static final AdmissionSettings DEFAULT =
      new AdmissionSettings(
          MILLISECONDS.toNanos(250),
          32,
          16,
          4_096,
          2_048,
          MILLISECONDS.toNanos(50),
          128,
          32,
          SECONDS.toNanos(1),
          MILLISECONDS.toNanos(50),
          1 << 16);
}
