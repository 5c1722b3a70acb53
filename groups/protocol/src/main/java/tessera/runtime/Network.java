package tessera.runtime;

import java.util.Arrays;
import tessera.base.Address;

/** Sends datagrams, which may be lost, delayed, reordered, duplicated or garbled. */
public interface Network {
  /** The largest payload that fits a 1,500-byte MTU with IPv6 and UDP headers. */
  int MAX_DATAGRAM_BYTES = 1452;

  /** The same for an MTU of 8,896 bytes, the least of the clouds' jumbo frames. */
  int JUMBO_DATAGRAM_BYTES = 8848;

  /**
   * Returns whether a datagram of {@link #JUMBO_DATAGRAM_BYTES} would leave for that address in one
   * piece. It may still be dropped on the way. The call may take some system calls.
   */
  default boolean mayCarryJumbo(Address to) {
    return false;
  }

  /** Sends a datagram and takes ownership of the array, which the caller must not use again. */
  void send(Address to, byte[] datagram);

  /** Sends the first bytes of a buffer, which the caller may reuse as soon as this returns. */
  default void sendCopy(Address to, byte[] buffer, int length) {
    send(to, Arrays.copyOf(buffer, length));
  }

  /**
   * Like {@link #send}, but to the unauthenticated source address of a datagram. No state is kept
   * for that address.
   */
  default void reply(Address source, byte[] datagram) {
    send(source, datagram);
  }

  /**
   * Returns whether a datagram may be sent to a peer that has long been silent. If its machine is
   * off, the datagram may occupy the socket for seconds, at the expense of the peers that are
   * alive.
   *
   * @param stream identifies the caller, each of which gets a fair share
   */
  default boolean admitsProbe(Object stream, int bytes) {
    return true;
  }

  /**
   * Returns the numeric address that a host name stands for. It never waits, so it returns its
   * argument until the name has been looked up.
   */
  default Address resolved(Address address) {
    return address;
  }
}
