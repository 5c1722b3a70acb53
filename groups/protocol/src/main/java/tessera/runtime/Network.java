package tessera.runtime;

import tessera.base.Address;

/** Sends datagrams, which may be lost, delayed, reordered, duplicated or garbled. */
public interface Network {
  /** What fits a 1,500-byte MTU under IPv6 and UDP headers. */
  int MAX_DATAGRAM_BYTES = 1452;

  /** Takes over {@code datagram}; the caller does not touch it again. */
  void send(Address to, byte[] datagram);

  /** As {@link #send}, to where a datagram claimed to come from. Nothing is kept of the address. */
  default void reply(Address stranger, byte[] datagram) {
    send(stranger, datagram);
  }
}
