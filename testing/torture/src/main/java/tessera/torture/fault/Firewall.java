package tessera.torture.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Has the kernel drop datagrams between the cluster's servers, by an nftables table of this
 * process's own. Clients use TCP, and so keep reaching every side of a partition.
 */
public final class Firewall implements AutoCloseable {
  /** Drops what some servers send to others, if it meets a condition of nftables. */
  record Rule(List<Server> from, List<Server> to, String condition) {
    /** Drops a share. */
    Rule(List<Server> from, List<Server> to, int percent) {
      this(from, to, percent < 100 ? "numgen random mod 100 < " + percent : "");
    }

    /** Drops what exceeds a rate, as a narrow link with a short queue does. */
    static Rule above(int kibPerSecond, List<Server> from, List<Server> to) {
      return new Rule(
          from, to, "limit rate over %d kbytes/second burst 100 kbytes".formatted(kibPerSecond));
    }
  }

  private final String table;
  private final int port;
  private final List<Rule> rules = new ArrayList<>();
  private boolean closed;

  private Firewall(int port) {
    this.port = port;
    table = "inet tessera_torture_" + ProcessHandle.current().pid() + "_" + port;
  }

  /** Makes the table, or throws if the tool or the privilege is lacking. */
  public static Firewall open(Cluster cluster) throws IOException, InterruptedException {
    var firewall = new Firewall(cluster.port);
    firewall.install();
    return firewall;
  }

  synchronized void add(List<Rule> more) throws IOException, InterruptedException {
    rules.addAll(more);
    install();
  }

  synchronized void remove(List<Rule> fewer) throws IOException, InterruptedException {
    fewer.forEach(rules::remove);
    install();
  }

  /** Replaces all rules in one transaction. They drop on input, so the sender sees no error. */
  private void install() throws IOException, InterruptedException {
    if (closed) {
      return;
    }
    var script = new StringBuilder();
    script.append("add table %1$s\nflush table %1$s\n".formatted(table));
    script.append("add chain %s faults { type filter hook input priority 0; }\n".formatted(table));
    for (var rule : rules) {
      script.append(
          "add rule %s faults ip saddr %s ip daddr %s udp dport %d %s drop\n"
              .formatted(table, hosts(rule.from), hosts(rule.to), port, rule.condition));
    }
    Shell.run(script.toString(), List.of("nft", "-f", "-"));
  }

  private static String hosts(List<Server> servers) {
    return servers.stream()
        .map(server -> server.host)
        .collect(Collectors.joining(", ", "{ ", " }"));
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try {
      Shell.run("delete table " + table + "\n", List.of("nft", "-f", "-"));
    } catch (IOException | InterruptedException e) {
      System.err.println("Please run `nft delete table " + table + "`: " + e.getMessage());
    }
  }
}
