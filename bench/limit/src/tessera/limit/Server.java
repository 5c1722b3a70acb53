package tessera.limit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;

/**
 * A server's process. It prints its two ports, and then obeys the lines that its {@link
 * ServerProcess} sends, until its input ends.
 */
final class Server {
  private final Network network;
  private final Gateway gateway;
  private final Replication replication;
  private final int replicationCore;
  private final int gatewayCore;

  private Server(int self, Layout layout, Path logFile, int replicationCore, int gatewayCore) {
    this.replicationCore = replicationCore;
    this.gatewayCore = gatewayCore;
    network = new Network(self);
    gateway = new Gateway(self, layout, this::submit);
    replication = new Replication(self, layout, network, logFile, new Applier(layout, gateway));
  }

  /** The arguments are the server's number, the number of boards, the log's file, and two cores. */
  public static void main(String[] args) throws IOException, GeneralSecurityException {
    Limit.haltOnFailure();
    var server =
        new Server(
            Integer.parseInt(args[0]),
            new Layout(Integer.parseInt(args[1])),
            Path.of(args[2]),
            Integer.parseInt(args[3]),
            Integer.parseInt(args[4]));
    System.gc(); // The boards are promoted now, and not during a measurement.
    System.out.println(server.gateway.port + " " + server.network.port);
    var input = new BufferedReader(new InputStreamReader(System.in, US_ASCII));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String[] words = line.split(" ");
      server.obey(words[0], Arrays.stream(words).skip(1).mapToInt(Integer::parseInt).toArray());
    }
    System.exit(0);
  }

  private void obey(String command, int[] numbers) throws GeneralSecurityException {
    switch (command) {
      case "peers" -> {
        network.connect(numbers);
        Linux.startThread("replication", replicationCore, replication);
        Linux.startThread("gateway", gatewayCore, gateway);
      }
      case "rate" -> gateway.pacing = replication.pacing = Pacing.forRate(numbers[0]);
      case "states" -> System.out.println(replication.states());
      default -> throw new IllegalArgumentException("there is no command " + command);
    }
  }

  private void submit(Bytes submissions) {
    replication.post(submissions);
  }
}
