package tessera.limit;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;

/** The argument of {@code sendmmsg} or {@code recvmmsg}: headers that each have one buffer. */
final class MessageVector {
  // These are the offsets in a struct mmsghdr.
  private static final int NAME = 0;
  private static final int NAME_LENGTH = 8;
  private static final int IOV = 16;
  private static final int IOV_COUNT = 24;
  private static final int TRANSFERRED = 56;
  private static final long HEADER_BYTES = 64;

  private final MemorySegment headers;
  private final MemorySegment iovecs;

  MessageVector(int capacity) {
    headers = Linux.allocate(capacity * HEADER_BYTES);
    iovecs = Linux.allocate(capacity * 2L * Long.BYTES);
  }

  /** Describes a message. The peer is {@code NULL} for one that is to be received. */
  void set(int index, MemorySegment peer, long bufferAddress, int length) {
    long header = index * HEADER_BYTES;
    long iovec = index * 2L * Long.BYTES;
    headers.set(JAVA_LONG, header + NAME, peer.address());
    headers.set(JAVA_INT, header + NAME_LENGTH, (int) peer.byteSize());
    headers.set(JAVA_LONG, header + IOV, iovecs.address() + iovec);
    headers.set(JAVA_LONG, header + IOV_COUNT, 1);
    iovecs.set(JAVA_LONG, iovec, bufferAddress);
    iovecs.set(JAVA_LONG, iovec + Long.BYTES, length);
  }

  int transferred(int index) {
    return headers.get(JAVA_INT, index * HEADER_BYTES + TRANSFERRED);
  }

  long address() {
    return headers.address();
  }
}
