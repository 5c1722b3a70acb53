package tessera.peers;

import static java.nio.file.StandardOpenOption.*;

import com.sun.nio.file.ExtendedOpenOption;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Physical limits of the machine. Usage: Limits DIR disk|udp|crypto|floor ... */
public final class Limits {
  static final long SECOND = 1_000_000_000L;
  static final int FILE_BYTES = 64 << 20;

  interface Op {
    void run() throws Exception;
  }

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    for (String part : List.of(args).subList(1, args.length)) {
      switch (part) {
        case "disk" -> {
          for (String mode : List.of("prealloc", "growing", "direct"))
            for (int kib : new int[] {4, 16, 64})
              for (int writers : new int[] {1, 9}) disk(dir, mode, kib, writers);
          disk(dir, "prealloc", 4, 32);
        }
        case "udp" -> udp();
        case "crypto" -> crypto();
        case "floor" -> floor(dir);
        default -> throw new IllegalArgumentException(part);
      }
    }
    System.exit(0);
  }

  /**
   * One durable append. "prealloc" and "direct" overwrite a file that was filled and synced
   * beforehand.
   */
  static Op appender(Path dir, String mode, int kib) throws Exception {
    Path path = Files.createTempFile(dir, "log", "");
    boolean growing = mode.equals("growing"), direct = mode.equals("direct");
    if (!growing) Files.write(path, new byte[FILE_BYTES]);
    FileChannel file =
        direct
            ? FileChannel.open(path, WRITE, DSYNC, ExtendedOpenOption.DIRECT)
            : FileChannel.open(path, WRITE);
    file.force(true);
    byte[] bytes = new byte[kib << 10];
    new Random(1).nextBytes(bytes);
    ByteBuffer buf =
        ByteBuffer.allocateDirect(bytes.length + 8192).alignedSlice(4096).put(bytes).flip();
    long[] position = {0};
    return () -> {
      position[0] += file.write(buf.rewind(), growing ? position[0] : position[0] % FILE_BYTES);
      if (!direct) file.force(false);
    };
  }

  static void disk(Path parent, String mode, int kib, int writers) throws Exception {
    Path dir = Files.createTempDirectory(parent, "disk");
    Histogram h = new ConcurrentHistogram(60 * SECOND, 3);
    List<Callable<Histogram>> tasks = new ArrayList<>();
    for (int i = 0; i < writers; i++) {
      Op op = appender(dir, mode, kib);
      tasks.add(() -> time(op, h));
    }
    for (var done : Executors.newCachedThreadPool().invokeAll(tasks)) done.get();
    print("sync " + mode + " " + kib + "KiB x" + writers, h);
    for (var file : dir.toFile().listFiles()) Files.delete(file.toPath());
  }

  static void udp() throws Exception {
    ByteBuffer buf = ByteBuffer.allocateDirect(1400);
    Op pingPong = caller(echo(() -> {}));
    time(pingPong, new Histogram(3));
    print("udp round trip 1400B", time(pingPong, new Histogram(3)));
    DatagramChannel from = socket(), to = socket();
    var address = to.getLocalAddress();
    long[] nanos = new long[2];
    Histogram bursts =
        time(
            () -> { // one thread on both ends: pure CPU cost, no wake-ups
              long t0 = System.nanoTime();
              for (int i = 0; i < 32; i++) from.send(buf.clear(), address);
              long t1 = System.nanoTime();
              for (int i = 0; i < 32; i++) to.receive(buf.clear());
              nanos[0] += t1 - t0;
              nanos[1] += System.nanoTime() - t1;
            },
            new Histogram(3));
    long n = bursts.getTotalCount() * 32;
    System.out.printf(
        "udp 1400B one core: send %d ns, receive %d ns, both %d datagrams/s%n",
        nanos[0] / n, nanos[1] / n, n);
  }

  /**
   * Client to leader to one replica, which syncs, and back: the least that a majority confirmation
   * needs.
   */
  static void floor(Path dir) throws Exception {
    for (String mode : List.of("prealloc", "direct")) {
      Op edit = caller(echo(caller(echo(appender(dir, mode, 4)))));
      time(edit, new Histogram(3));
      print("floor " + mode, time(edit, new Histogram(3)));
    }
  }

  static void crypto() throws Exception {
    var key = new SecretKeySpec(new byte[32], "AES");
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    byte[] plain = new byte[1400],
        sealed = new byte[1416],
        edit = new byte[100],
        hash = new byte[32];
    ByteBuffer nonce = ByteBuffer.allocate(12);
    cost(
        "aes-256-gcm seal 1400B",
        () -> {
          cipher.init(
              Cipher.ENCRYPT_MODE,
              key,
              new GCMParameterSpec(128, nonce.putLong(0, nonce.getLong(0) + 1).array()));
          cipher.doFinal(plain, 0, plain.length, sealed);
        });
    cost(
        "aes-256-gcm open 1400B",
        () -> {
          cipher.init(Cipher.DECRYPT_MODE, key, new GCMParameterSpec(128, nonce.array()));
          cipher.doFinal(sealed, 0, sealed.length, plain);
        });
    MessageDigest sha = MessageDigest.getInstance("SHA-256");
    cost(
        "sha-256 100B",
        () -> {
          sha.update(edit);
          sha.digest(hash, 0, 32);
        });
  }

  static void cost(String name, Op op) throws Exception {
    Op thousand =
        () -> {
          for (int i = 0; i < 1000; i++) op.run();
        };
    for (int i = 0; i < 4; i++) time(thousand, new Histogram(3)); // the intrinsics need C2
    System.out.printf(
        "%s JDK %d: %d ns%n",
        name,
        Runtime.version().feature(),
        time(thousand, new Histogram(3)).getValueAtPercentile(50) / 1000);
  }

  static DatagramChannel socket() throws Exception {
    return DatagramChannel.open().bind(new InetSocketAddress("127.0.0.1", 0));
  }

  static DatagramChannel echo(Op work) throws Exception {
    DatagramChannel channel = socket();
    ByteBuffer buf = ByteBuffer.allocateDirect(1400);
    Executors.newSingleThreadExecutor()
        .submit(
            () -> {
              while (true) {
                var from = channel.receive(buf.clear());
                work.run();
                channel.send(buf.flip(), from);
              }
            });
    return channel;
  }

  static Op caller(DatagramChannel server) throws Exception {
    DatagramChannel channel = socket().connect(server.getLocalAddress());
    ByteBuffer buf = ByteBuffer.allocateDirect(1400);
    return () -> {
      channel.write(buf.clear());
      channel.read(buf.clear());
    };
  }

  /** Repeats op for one second. */
  static Histogram time(Op op, Histogram h) throws Exception {
    for (long t = System.nanoTime(), end = t + SECOND; t < end; ) {
      op.run();
      long now = System.nanoTime();
      h.recordValue(now - t);
      t = now;
    }
    return h;
  }

  static void print(String name, Histogram h) {
    System.out.printf(
        "%s: p50 %.0f us, p99 %.0f us, %d/s%n",
        name,
        h.getValueAtPercentile(50) / 1e3,
        h.getValueAtPercentile(99) / 1e3,
        h.getTotalCount());
  }
}
