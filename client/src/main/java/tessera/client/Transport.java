package tessera.client;

import io.netty.channel.socket.SocketChannel;
import java.net.http.HttpClient;
import java.util.function.Supplier;

/** What all of a client's connections are made with. */
record Transport(
    Class<? extends SocketChannel> channelType, Supplier<String> token, HttpClient http) {
  Transport(Class<? extends SocketChannel> channelType, Supplier<String> token) {
    this(channelType, token, HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
  }
}
