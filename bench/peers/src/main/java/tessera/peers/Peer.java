package tessera.peers;

import java.util.function.Consumer;

/** Something that takes writes: a replica inside a server, or a client's connection to one. */
interface Peer {
  enum Result {
    OK,
    OK_BUT_SOONER_ELSEWHERE,
    ELSEWHERE,
    BUSY
  }

  int SERVERS = 3;
  int WRITE_BYTES = 150;

  void write(int group, byte[] data, Consumer<Result> done) throws Exception;

  static int clientPort(int server) {
    return Integer.getInteger("port", 21400) + server;
  }

  static int peerPort(int server) {
    return clientPort(server) + 10;
  }
}
