package tessera.torture.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;

/**
 * Clients that try to fill a server's memory. They send without end, never read, and hang up. None
 * of their requests can change a board, and nothing is recorded: the servers need only survive.
 */
public final class HostileClients {
  private static final int MAX_CONNECTIONS = 300;
  private static final String LARGE = "x".repeat(250_000);
  private static final String UPGRADE =
      """
      GET /v1/ws HTTP/1.1\r
      Host: h\r
      Upgrade: websocket\r
      Connection: Upgrade\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      Sec-WebSocket-Version: 13\r
      \r
      """;

  /** What a connection sends first, and what it then sends again and again. */
  private record Attack(String opening, String repeated) {}

  private static final class Connection {
    private final SocketChannel channel;
    private final ByteBuffer repeated;
    private ByteBuffer sending;

    Connection(InetSocketAddress server, Attack attack) throws IOException {
      channel = SocketChannel.open(server);
      channel.configureBlocking(false);
      sending = ISO_8859_1.encode(attack.opening);
      repeated = ISO_8859_1.encode(attack.repeated);
    }

    /** Returns false once the server has closed the connection. */
    boolean send() throws IOException {
      try {
        channel.write(sending);
      } catch (IOException e) {
        channel.close();
        return false;
      }
      sending = sending.hasRemaining() ? sending : repeated.rewind();
      return true;
    }
  }

  private final List<InetSocketAddress> servers;
  private final String token;
  private final List<String> boards;
  private final Random random;

  /** The boards should be large {@code json} documents. */
  public HostileClients(List<URI> urls, String token, List<String> boards, Random random) {
    servers = urls.stream().map(u -> new InetSocketAddress(u.getHost(), u.getPort())).toList();
    this.token = token;
    this.boards = boards;
    this.random = random;
  }

  public void attackFor(Duration duration) throws IOException, InterruptedException {
    var connections = new ArrayDeque<Connection>();
    long end = System.nanoTime() + duration.toNanos();
    try (var udp = DatagramChannel.open()) {
      while (System.nanoTime() < end) {
        var server = servers.get(random.nextInt(servers.size()));
        udp.send(ISO_8859_1.encode(noise(random.nextInt(1_400))), server);
        connections.add(new Connection(server, anyAttack()));
        if (connections.size() > MAX_CONNECTIONS) {
          connections.remove().channel.close();
        }
        for (var each = connections.iterator(); each.hasNext(); ) {
          if (!each.next().send()) {
            each.remove();
          }
        }
        Thread.sleep(10);
      }
    } catch (IOException e) {
      // A server has ended, which the experiment records.
    } finally {
      for (var connection : connections) {
        connection.channel.close();
      }
    }
  }

  private Attack anyAttack() {
    String board = boards.get(random.nextInt(boards.size()));
    String path = "/v1/boards/" + board;
    String doomed =
        "{'client':'%s','n':1,'boards':{'%s':[{'op':'test','path':'','value':'%s'}]}}"
            .formatted(random.nextLong(), board, LARGE);
    String edit = request("POST /v1/edits?timeoutMs=300000", token, doomed);
    String hello = frame("{'type':'hello','ref':0,'token':'%s'}".formatted(token));
    String watches =
        boards.stream()
            .map("{'type':'watch','ref':1,'board':'%s','after':0}"::formatted)
            .collect(joining(",", "[", "]"));
    return switch (random.nextInt(9)) {
      case 0 -> new Attack(edit, "");
      case 1 -> new Attack(edit.substring(0, edit.length() - 1), "");
      case 2 -> new Attack("", request("GET " + path, token, ""));
      case 3 -> new Attack("", request("GET " + path + "/history?after=0&limit=4096", token, ""));
      case 4 -> new Attack("", request("GET " + path, token + "=".repeat(30_000), ""));
      case 5 -> new Attack("", request("GET /v1/openapi.json", "", ""));
      case 6 -> new Attack(UPGRADE, hello + frame(watches));
      case 7 -> new Attack(UPGRADE, frame("{'ref':%s,'boards':0}".formatted("1".repeat(1_000))));
      default -> new Attack("", noise(10_000));
    };
  }

  private static String request(String line, String bearer, String body) {
    return "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(line, bearer, body.length(), body.replace('\'', '"'));
  }

  /** A text frame of 126 to 65,535 bytes, whose mask changes nothing. */
  private static String frame(String json) {
    String text = json.replace('\'', '"') + " ".repeat(126);
    char[] header = {0x81, 0xfe, (char) (text.length() >> 8), (char) (text.length() & 0xff)};
    return new String(header) + "\0\0\0\0" + text;
  }

  private String noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return new String(bytes, ISO_8859_1);
  }
}
