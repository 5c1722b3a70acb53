package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.stream.Stream;
import tessera.fuzz.InputSplitter;
import tessera.fuzz.Target;

/** Fuzzes HTTP input. Each piece is one read, and a {@code ~} stands for a valid token. */
public final class HttpTarget implements Target {
  private static final String HEADERS =
      " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer ~\r\n";

  @Override
  public List<byte[]> seeds() {
    String edit = "{'client':'c','n':1,'boards':{'a':[]}}";
    return Stream.of(
            "GET /v1/boards/a%41/history?after=1&limit=2"
                + HEADERS
                + "Origin: http://localhost\r\n\r\n",
            "GET /readyz HTTP/1.0\r\nHost: localhost\r\nConnection: keep-alive\r\n\r\nOPTIONS /v1 HTTP/1.1\r\n\r\n",
            "POST /v1/edits"
                + HEADERS
                + "Expect: 100-continue\r\nContent-Length: 38\r\n\r\n\n--\n"
                + edit,
            "PUT /v1/boards/a"
                + HEADERS
                + "Transfer-Encoding: chunked\r\n\r\nb\r\n{'app':'a'}\r\n0\r\nT: t\r\n\r\n",
            "POST /v1/servers/s/drain?timeoutMs=9" + HEADERS + "\r\n" + WebSocketTarget.UPGRADE)
        .map(InputSplitter::json)
        .toList();
  }

  @Override
  public boolean feed(byte[] input) {
    var connection = new FuzzedConnection();
    for (byte[] read : InputSplitter.of(input)) {
      connection.send(
          new String(read, ISO_8859_1).replace("~", FuzzedConnection.TOKEN).getBytes(ISO_8859_1));
    }
    return connection.end();
  }
}
