package tessera.server.runtime;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.lang.ref.Reference;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.slf4j.LoggerFactory;
import tessera.link.LaneTag;

/**
 * Has Linux give each datagram to the socket of the lane that it is for. A classic BPF program,
 * which needs no privilege, picks one of a port's sockets by the order in which they were bound.
 * Without it the lanes hand datagrams to each other, which costs only time.
 */
final class PortSteering {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_REUSEPORT_CBPF = 51;
  private static final short LOAD_BYTE = 0x30;
  private static final short SHIFT_RIGHT = 0x74;
  private static final short RETURN_ACCUMULATOR = 0x16;
  private static final short INSTRUCTIONS = 3;
  private static final short NO_JUMPS = 0;

  private PortSteering() {}

  /** The program belongs to the port, so one more socket can attach it and leave again. */
  static void attachTo(InetSocketAddress port) {
    if (!Epoll.isAvailable()) {
      return;
    }
    ByteBuffer code = nativeWords(INSTRUCTIONS);
    code.putShort(LOAD_BYTE).putShort(NO_JUMPS).putInt(LaneTag.RECIPIENT_OFFSET);
    code.putShort(SHIFT_RIGHT).putShort(NO_JUMPS).putInt(LaneTag.SHIFT);
    code.putShort(RETURN_ACCUMULATOR).putShort(NO_JUMPS).putInt(0);
    ByteBuffer program =
        nativeWords(2)
            .putShort(0, INSTRUCTIONS)
            .putLong(Long.BYTES, Buffer.memoryAddress(code.flip()));
    try {
      Socket socket = Socket.newSocketDgram();
      try {
        socket.setReusePort(true);
        socket.bind(port);
        socket.setRawOpt(SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, program);
      } finally {
        Reference.reachabilityFence(code);
        socket.close();
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(PortSteering.class)
          .info("The kernel does not steer datagrams to their threads: {}", e.getMessage());
    }
  }

  private static ByteBuffer nativeWords(int count) {
    return ByteBuffer.allocateDirect(count * Long.BYTES).order(ByteOrder.nativeOrder());
  }
}
