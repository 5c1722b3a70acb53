package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class ChangesCommandTest {
  @Test
  void theCursorDoesNotPassRowsThatAreNotOnTheDisk(@TempDir Path folder) throws Exception {
    byte[] page = "{\"events\":[],\"cursor\":\"next\"}".getBytes(UTF_8);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, page.length);
          exchange.getResponseBody().write(page);
          exchange.close();
        });
    server.start();
    Path cursor = folder.resolve("cursor");
    var command = new ChangesCommand();
    CommandLine.populateCommand(
        command,
        "--once",
        "--cursor-file=" + cursor,
        "--token=token",
        "--url=http://127.0.0.1:" + server.getAddress().getPort());
    command.outputSync =
        () -> {
          throw new IOException("the disk has failed");
        };

    try {
      assertThatThrownBy(command::call).hasMessageContaining("cannot sync the output");
    } finally {
      server.stop(0);
    }

    assertThat(cursor).doesNotExist();
  }
}
