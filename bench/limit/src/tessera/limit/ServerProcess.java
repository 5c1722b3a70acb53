package tessera.limit;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Starts a {@link Server}, and controls it through its standard input and output. */
final class ServerProcess {
  private final Process process;
  private int tcpPort;
  private int udpPort;

  private ServerProcess(int server, Options options) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    int heapMiB = 260 + options.boards() * 32 / 1000;
    command.addAll(
        List.of(
            "-XX:-UseParallelGC",
            "-XX:+UseG1GC",
            "-Xms" + heapMiB + "m",
            "-Xmx" + heapMiB + "m",
            "-Xmn160m"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Server.class.getName()));
    command.addAll(
        List.of("" + server, "" + options.boards(), options.data() + "/s" + server + ".log"));
    command.addAll(List.of("" + options.core(2 * server), "" + options.core(2 * server + 1)));
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  /** Returns once every server is listening. */
  static List<ServerProcess> startAll(Options options) throws IOException {
    var servers = new ArrayList<ServerProcess>();
    for (int server = 0; server < Layout.SERVERS; server++) {
      servers.add(new ServerProcess(server, options));
    }
    for (ServerProcess server : servers) {
      String[] ports = server.readWords();
      server.tcpPort = Integer.parseInt(ports[0]);
      server.udpPort = Integer.parseInt(ports[1]);
    }
    String peers =
        servers.stream().map(server -> " " + server.udpPort).collect(Collectors.joining());
    for (ServerProcess server : servers) {
      server.send("peers" + peers);
    }
    return servers;
  }

  int tcpPort() {
    return tcpPort;
  }

  void expectRate(int rate) throws IOException {
    send("rate " + rate);
  }

  /** Returns the process's time in user and kernel mode, over all its threads. */
  long cpuNanos() {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }

  /** Returns {@code SEQ:HASH} for each board that the server holds, by the board's number. */
  String[] states() throws IOException {
    send("states");
    return readWords();
  }

  private void send(String line) throws IOException {
    process.outputWriter().append(line).append('\n').flush();
  }

  private String[] readWords() throws IOException {
    String line = process.inputReader().readLine();
    if (line == null) {
      throw new IOException("a server has ended");
    }
    return line.split(" ");
  }
}
