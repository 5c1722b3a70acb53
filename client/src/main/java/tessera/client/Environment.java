package tessera.client;

import java.net.URI;
import java.util.random.RandomGenerator;

/**
 * The clock, timers, randomness and network that a session uses, so that tests can replace them.
 * Callbacks run later, on the session's thread.
 */
interface Environment {
  long nanos();

  /**
   * How far this machine's wall clock is ahead of {@link #nanos}. That changes in a sleep, in which
   * only the wall clock runs on.
   */
  default long wallOffsetMillis() {
    return 0;
  }

  void schedule(long delayMillis, Runnable task);

  RandomGenerator random();

  /** Opens a WebSocket, and says hello on it under {@link ServerLink#HELLO_REF}. */
  Connection connect(URI server, Listener listener);

  /** Has later HTTP requests use new connections, which a balancer may give to another server. */
  default void dropHttpConnections() {}

  /** A connection to one server. */
  interface Connection {
    /** Sends a message. It may be called only after the hello has been answered. */
    void send(String json);

    /** Sends the hello again, with the current token. */
    void hello();

    /**
     * Sends a request that the WebSocket API does not offer. The listener receives the answer under
     * {@code ref}.
     */
    void http(long ref, String method, String path, String body);

    /** Stops the HTTP request with this {@code ref}, if there is one. */
    default void cancel(long ref) {}

    void close();
  }

  /** Receives a connection's messages, and the news that it has closed. */
  interface Listener {
    void onMessage(ServerMessage message);

    /** Part of a message has arrived, and the rest has not. */
    void onPartialMessage();

    /** It says nothing of the WebSocket, which a load balancer may have given to another server. */
    void onHttpAnswer(ServerMessage answer);

    /** Some bytes of an HTTP request or of its answer have moved. */
    void onHttpProgress(long ref);

    void onClosed(String why);
  }
}
