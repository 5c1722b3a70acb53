package tessera.sim.scale;

/**
 * What work costs on a machine with one core, in nanoseconds.
 *
 * @param packet in the kernel, for each one in or out, also for one that the socket then drops
 * @param wake for a thread that had nothing to do, which is why batches are cheaper
 * @param datagram in the protocol's thread, for each one in or out
 * @param perByte that it receives, for the parsing, logging and applying that follow
 * @param request of a client, half in the gateway and half in the protocol's thread
 * @param view for each that a replica proposes or installs
 * @param coldFactor how much dearer the JVM's work is at a start; that wears off in half a minute
 * @param socket how many datagrams the socket holds
 */
record CostModel(
    long packet,
    long wake,
    long datagram,
    long perByte,
    long request,
    long event,
    long sync,
    long session,
    long view,
    double coldFactor,
    int socket) {

  /** Fitted to one-core virtual machines with an MTU of 1,500, and then multiplied. */
  static CostModel ofOneCore(double times, double coldFactor, int socket) {
    return new CostModel(
        (long) (times * 50_000),
        (long) (times * 140_000),
        (long) (times * 15_000),
        (long) (times * 60),
        (long) (times * 100_000),
        (long) (times * 10_000),
        (long) (times * 40_000),
        (long) (times * 300_000),
        (long) (times * 1_500_000),
        coldFactor,
        socket);
  }
}
