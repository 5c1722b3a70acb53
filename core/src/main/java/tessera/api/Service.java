package tessera.api;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;
import tessera.base.Address;
import tessera.base.ServerId;

/**
 * One server as its clients see it. Every call and callback is on the server's own thread, and a
 * callback may come before its call returns.
 */
public interface Service {
  /** A stream of events. */
  interface Watch {
    /** No event follows. */
    void cancel();
  }

  /** A server of the cluster. Its status is {@code up}, {@code down} or {@code unknown}. */
  record ServerInfo(ServerId id, Address address, String zone, String status) {}

  /** One of this server's own replicas. Its status is "member" in a working view. */
  record ReplicaInfo(
      String board,
      long view,
      List<ServerId> members,
      @Nullable ServerId sequencer,
      long seq,
      StateHash hash,
      int pending,
      String status) {}

  /** Answers exactly once, within the timeout, forwarding the request if it must. */
  void submit(Request request, long timeoutMillis, Consumer<Reply> reply);

  /**
   * Answers exactly once. Events follow the answer, and only if it is {@link Answer.Watching}.
   *
   * @param after the last edit that the watcher has; without it the watch starts with a snapshot
   * @param local whether events must be this very server's deliveries
   */
  Watch watch(
      String board,
      OptionalLong after,
      boolean local,
      Consumer<Reply> reply,
      Consumer<Event> events);

  /**
   * Takes part in a board's presence. The listener hears the other seats, and must not call back.
   */
  Presence.Participant join(String board, Consumer<Presence> listener);

  ServerId name();

  /** Whether this server has joined the cluster and its replicas have caught up. */
  boolean isReady();

  /** Calls one of the two, within a few seconds: in a large fleet another server may be asked. */
  void servers(Consumer<List<ServerInfo>> found, Consumer<Answer> failed);

  /**
   * Likewise each board's roster, the likely sequencer first. It comes in slices, to be taken in
   * different turns, since all at once would hold up every edit.
   */
  void placement(Consumer<Iterator<Map<String, List<ServerId>>>> found, Consumer<Answer> failed);

  /** In slices too. */
  Iterator<List<ReplicaInfo>> replicas();
}
