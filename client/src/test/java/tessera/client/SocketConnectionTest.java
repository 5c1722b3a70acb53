package tessera.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Tests on real sockets that the first bytes of an answer are noticed. */
final class SocketConnectionTest implements Environment.Listener {
  private static final Duration AMPLE = Duration.ofMinutes(1);

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final URI url = URI.create("http://127.0.0.1:" + server.getLocalPort());
  private final CompletableFuture<Boolean> progress = new CompletableFuture<>();

  SocketConnectionTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    server.close();
    loops.shutdownGracefully(0, 1, MINUTES).syncUninterruptibly();
  }

  @Test
  void partOfATlsRecordShowsThatTheServerIsAlive() throws Exception {
    loops.submit(() -> environment(true).connect(url, this)).get();

    try (Socket socket = server.accept()) {
      socket.getOutputStream().write(new byte[] {0x16, 3, 3, 0x10, 0, 1, 2, 3});

      assertThat(progress).succeedsWithin(AMPLE);
    }
  }

  @Test
  void aDownloadTellsOfItsProgressAndCanBeCancelled() throws Exception {
    HttpExchange exchange =
        loops
            .submit(
                () ->
                    new HttpExchange(
                        environment(false),
                        "GET",
                        url,
                        "",
                        () -> onHttpProgress(0),
                        this::onHttpAnswer))
            .get();

    try (Socket socket = server.accept()) {
      socket.setSoTimeout((int) AMPLE.toMillis());
      assertThat(socket.getInputStream().read()).isEqualTo('G');
      socket
          .getOutputStream()
          .write("HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n{".getBytes(US_ASCII));
      assertThat(progress).succeedsWithin(AMPLE);

      loops.submit(exchange::cancel).get();

      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII)).contains("Bearer");
    }
  }

  private LoopEnvironment environment(boolean isSecure) {
    return new LoopEnvironment(
        loops.next(), Transport.of(NioSocketChannel.class, () -> "token", isSecure, null));
  }

  @Override
  public void onPartialMessage() {
    progress.complete(true);
  }

  @Override
  public void onHttpProgress(long ref) {
    progress.complete(true);
  }

  @Override
  public void onMessage(ServerMessage message) {}

  @Override
  public void onHttpAnswer(ServerMessage answer) {}

  @Override
  public void onClosed(String why) {}
}
