package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The numbers of admission control. journal/admission.md has the runs that are cited here.
 *
 * @param window bounds the weight of the open edits. One subject can take half of it. The excess
 *     waits in the admission queue, where it costs nothing, and not between servers, where it would
 *     outlast the timeouts of votes and be sent again
 * @param weightPerFurtherBoard what each board after the first adds to an open edit's weight. Its
 *     steps need their own datagrams, which are most of a small server's work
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
    int weightPerFurtherBoard,
    int editsPerTurn,
    int editsPerBackloggedTurn,
    long longWaitNanos,
    int maxWaiting,
    int maxWaitingInOverload) {

  /** One protocol thread orders all edits, so more processors than this add no capacity. */
  private static final int MAX_PROCESSORS = 4;

  public static final AdmissionSettings DEFAULT = forProcessors(MAX_PROCESSORS);

  /** Returns the numbers for a server of this size. journal/goodput.md has their runs. */
  public static AdmissionSettings forProcessors(int processors) {
    int useful = Math.min(processors, MAX_PROCESSORS);
    return new AdmissionSettings(
        2_048 * useful, 16 / useful, 128, 32, MILLISECONDS.toNanos(500), 1 << 16, 512);
  }
}
