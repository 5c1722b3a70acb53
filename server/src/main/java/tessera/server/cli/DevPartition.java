package tessera.server.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Address;
import tessera.runtime.Network;

/**
 * Simulates a network partition without needing root. {@code tessera dev} lists the ports of the
 * far side in a file, and each of its servers drops the datagrams that would cross the partition.
 * Clients still reach both sides.
 *
 * <p>A server uses this class only if it was started with the file's name. Nothing that arrives
 * over the network can enable it.
 */
public final class DevPartition implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(DevPartition.class);
  private static final long POLL_MILLIS = 50;

  private final Network real;
  private final Path file;
  private final int ownPort;
  private volatile Set<Integer> farSide = Set.of();

  @SuppressWarnings("FutureReturnValueIgnored")
  DevPartition(Network real, Path file, int ownPort) {
    this.real = real;
    this.file = file;
    this.ownPort = ownPort;
    reread();
    Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("partition", true))
        .scheduleWithFixedDelay(this::reread, POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  public static void write(Path file, Collection<Integer> farSide) throws IOException {
    Path draft = Path.of(file + ".new");
    Files.write(draft, farSide.stream().map(String::valueOf).toList());
    Files.move(draft, file, ATOMIC_MOVE);
  }

  private void reread() {
    Set<Integer> ports = read();
    if (!ports.equals(farSide)) {
      farSide = ports;
      LOG.info("The ports beyond the partition are now {}", new TreeSet<>(ports));
    }
  }

  private Set<Integer> read() {
    try {
      return Set.copyOf(Files.readAllLines(file).stream().map(Integer::valueOf).toList());
    } catch (IOException | NumberFormatException e) {
      return Set.of();
    }
  }

  @Override
  public Address resolved(Address address) {
    return real.resolved(address);
  }

  @Override
  public void send(Address to, byte[] datagram) {
    Set<Integer> far = farSide;
    if (far.contains(ownPort) == far.contains(to.port())) {
      real.send(to, datagram);
    }
  }
}
