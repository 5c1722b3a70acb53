package tessera.sim.scale;

/**
 * The CPU time that work takes on a machine with one core, in nanoseconds.
 *
 * @param packet the kernel's time for each packet in or out, even if the socket then drops it
 * @param wake the time to wake an idle thread, which is why batches are cheaper
 * @param datagram the protocol thread's time for each datagram in or out
 * @param perByte the time to parse, log and apply each byte that it receives
 * @param request a client's request, half in the gateway and half in the protocol thread
 * @param event the gateway's time to write an answer or a watch event
 * @param sync one sync of the log
 * @param session one handshake, with a peer or a client
 * @param view each view that a replica proposes or installs
 * @param coldFactor how many times slower a new JVM is; this falls to 1 in half a minute
 * @param socket how many datagrams the socket's buffer holds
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

  /** With the ticks and the CPU time at both ends, this gives a round trip of about 3 ms. */
  static final long NETWORK_DELAY_NANOS = 1_000_000;

  /** Returns costs that were fitted to one-core virtual machines, multiplied by {@code times}. */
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
