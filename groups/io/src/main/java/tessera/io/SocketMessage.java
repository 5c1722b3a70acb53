package tessera.io;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

/**
 * The {@code msghdr} of Linux, with room for an address, one buffer and one control message. One
 * thread at a time may use it, after a successful {@link Libc#load}.
 */
final class SocketMessage {
  private static final short AF_INET = 2;
  private static final short AF_INET6 = 10;

  // The fields of the msghdr.
  private static final int MSG_NAME = 0;
  private static final int MSG_NAMELEN = 8;
  private static final int MSG_IOV = 16;
  private static final int MSG_IOVLEN = 24;
  private static final int MSG_CONTROL = 32;
  private static final int MSG_CONTROLLEN = 40;

  // The places and sizes of what it points to.
  private static final int VECTOR = 64;
  private static final int ADDRESS = 96;
  private static final int ADDRESS_BYTES = 28;
  private static final int CONTROL = 128;
  private static final int CONTROL_BYTES = 128;
  private static final int CONTENT = 256;

  // The fields of the control message, after its length.
  private static final int CMSG_LEVEL = CONTROL + 8;
  private static final int CMSG_TYPE = CONTROL + 12;
  private static final int CMSG_DATA = CONTROL + 16;

  private final int socket;
  private final ByteBuffer memory;
  private final ByteBuffer content;
  private final long base;

  SocketMessage(int socket, int contentBytes) {
    this.socket = socket;
    memory = ByteBuffer.allocateDirect(CONTENT + contentBytes).order(LITTLE_ENDIAN);
    content = memory.slice(CONTENT, contentBytes);
    base = Libc.addressOf(memory);
    memory.putLong(MSG_NAME, base + ADDRESS).putLong(MSG_CONTROL, base + CONTROL);
    memory.putLong(MSG_IOV, base + VECTOR).putLong(MSG_IOVLEN, 1).putLong(VECTOR, base + CONTENT);
  }

  ByteBuffer content() {
    return content;
  }

  /** Returns the length of the content that was received, or -1 if there was none. */
  int receive(int flags) {
    memory.putInt(CMSG_DATA, 0);
    setLengths(content.capacity(), CONTROL_BYTES);
    return (int) Libc.recvmsg(socket, base, flags);
  }

  /** Returns the first integer in the control message that was received, or 0 if there was none. */
  int controlValue() {
    return memory.getInt(CMSG_DATA);
  }

  /** Returns the source of what was received. */
  InetSocketAddress source() {
    boolean isV6 = memory.getShort(ADDRESS) == AF_INET6;
    byte[] host = new byte[isV6 ? 16 : 4];
    memory.get(ADDRESS + (isV6 ? 8 : 4), host);
    try {
      return new InetSocketAddress(
          InetAddress.getByAddress(host), Character.reverseBytes(memory.getChar(ADDRESS + 2)));
    } catch (UnknownHostException wrongLength) {
      throw new IllegalStateException(wrongLength);
    }
  }

  /** Sets the control message that {@link #send} can include. */
  void setControl(int level, int type, short value) {
    memory.putLong(CONTROL, CMSG_DATA - CONTROL + Short.BYTES);
    memory.putInt(CMSG_LEVEL, level).putInt(CMSG_TYPE, type).putShort(CMSG_DATA, value);
  }

  /** Sends the first bytes of the content, and returns whether the kernel took them. */
  boolean send(InetSocketAddress to, int length, boolean withControl) {
    byte[] host = to.getAddress().getAddress();
    memory.putShort(ADDRESS + 2, Short.reverseBytes((short) to.getPort()));
    if (to.getAddress() instanceof Inet6Address scoped) {
      memory.putShort(ADDRESS, AF_INET6).putInt(ADDRESS + 4, 0).put(ADDRESS + 8, host);
      memory.putInt(ADDRESS + 24, scoped.getScopeId());
    } else {
      memory.putShort(ADDRESS, AF_INET).put(ADDRESS + 4, host);
    }
    setLengths(length, withControl ? memory.getLong(CONTROL) : 0);
    return Libc.sendmsg(socket, base) >= 0;
  }

  private void setLengths(int contentBytes, long controlBytes) {
    memory.putInt(MSG_NAMELEN, ADDRESS_BYTES).putLong(MSG_CONTROLLEN, controlBytes);
    memory.putLong(VECTOR + Long.BYTES, contentBytes);
  }
}
