package tessera.client;

import java.net.URI;
import java.util.random.RandomGenerator;

/** All that a session's core knows of the world. Callbacks come later, on the session's thread. */
interface Environment {
  long nanos();

  void schedule(long delayMillis, Runnable task);

  RandomGenerator random();

  /** Opens a WebSocket, and says hello on it under {@link ServerLink#HELLO_REF}. */
  Connection connect(URI server, Listener listener);

  /** The way to one server. */
  interface Connection {
    /** Only once the hello has been answered. */
    void send(String json);

    /** Says hello again, with the token as it is now. */
    void hello();

    /** For what the WebSocket lacks. The answer reaches the listener, under {@code ref}. */
    void http(long ref, String method, String path, String body);

    void close();
  }

  /** What comes back from it. */
  interface Listener {
    void onMessage(ServerMessage message);

    void onClosed(String why);
  }
}
