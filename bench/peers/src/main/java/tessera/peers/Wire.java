package tessera.peers;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** The thin pipelined TCP front end shared by the embedded Java peers, and their server's main. */
public final class Wire {
  /**
   * A client's writer rests so long after each batch. Or else the one thread that offers the load
   * would wake a writer for nearly every write, and could offer only about 120,000 a second.
   */
  private static final long CLIENT_REST_NANOS = 200_000;

  final DataInputStream in;
  private final LinkedBlockingQueue<byte[]> outbox = new LinkedBlockingQueue<>();

  static Wire to(int server) throws IOException {
    return new Wire(
        new Socket(InetAddress.getLoopbackAddress(), Peer.clientPort(server)), CLIENT_REST_NANOS);
  }

  private Wire(Socket socket, long restNanos) throws IOException {
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
    var out = new BufferedOutputStream(socket.getOutputStream(), 1 << 16);
    daemon(
        () -> {
          for (var batch = new ArrayList<byte[]>(); ; batch.clear()) {
            batch.add(outbox.take());
            outbox.drainTo(batch);
            for (byte[] frame : batch) out.write(frame);
            out.flush();
            LockSupport.parkNanos(restNanos);
          }
        });
  }

  /**
   * Arguments: jraft|jraft-shared|ratis|jgroups GROUPS INDEX DIR. Halts when its parent closes
   * stdin.
   */
  public static void main(String[] args) throws Exception {
    daemon(
        () -> {
          System.in.read();
          Runtime.getRuntime().halt(0);
          return null;
        });
    int groups = Integer.parseInt(args[1]), self = Integer.parseInt(args[2]);
    Path dir = Path.of(args[3]);
    Peer peer =
        switch (args[0]) {
          case "jraft" -> new JRaftPeer(groups, self, dir, false);
          case "jraft-shared" -> new JRaftPeer(groups, self, dir, true);
          case "ratis" -> new RatisPeer(groups, self, dir);
          case "jgroups" -> new JGroupsPeer(self);
          default -> throw new IllegalArgumentException(args[0]);
        };
    var listener = new ServerSocket(Peer.clientPort(self), 64, InetAddress.getLoopbackAddress());
    while (true) {
      Wire wire = new Wire(listener.accept(), 0);
      daemon(
          () -> {
            while (true) {
              long id = wire.in.readLong();
              int group = wire.in.readInt();
              byte[] data = new byte[Peer.WRITE_BYTES];
              wire.in.readFully(data);
              peer.write(
                  group,
                  data,
                  r ->
                      wire.outbox.add(
                          ByteBuffer.allocate(9).putLong(id).put((byte) r.ordinal()).array()));
            }
          });
    }
  }

  void send(byte[] frame) {
    outbox.add(frame);
  }

  static Peer connect(int server) throws IOException {
    Wire wire = to(server);
    Map<Long, Consumer<Peer.Result>> pending = new ConcurrentHashMap<>();
    AtomicLong ids = new AtomicLong();
    Peer.Result[] results = Peer.Result.values();
    daemon(
        () -> {
          while (true) pending.remove(wire.in.readLong()).accept(results[wire.in.readByte()]);
        });
    return (group, data, done) -> {
      long id = ids.incrementAndGet();
      pending.put(id, done);
      wire.outbox.add(
          ByteBuffer.allocate(12 + data.length).putLong(id).putInt(group).put(data).array());
    };
  }

  static void daemon(Callable<?> body) {
    Thread thread =
        new Thread(
            () -> {
              try {
                body.call();
              } catch (IOException closed) {
                // the other end is gone
              } catch (Exception e) {
                e.printStackTrace();
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
