package tessera.api;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.app.App;
import tessera.app.StateHash;
import tessera.base.Address;
import tessera.base.Formats;
import tessera.base.MetricValues;
import tessera.base.ServerId;
import tessera.base.WaitTracer;

/**
 * The interface that one server offers to its clients. Each of the server's lanes has one, which
 * answers for the whole server. Every call and callback runs on that lane's protocol thread, and a
 * callback may run before its call returns.
 */
public interface Service {
  /** A stream of events. */
  interface Watch {
    /** Ends the stream. No event is delivered afterwards. */
    void cancel();

    /**
     * Stops or resumes the reading of missed edits from the history, so that a watch catches up no
     * faster than its client reads. The pages under way, and all other events, still arrive.
     */
    default void setPaused(boolean isPaused) {}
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
      String status,
      long memoryBytes) {}

  /** Answers exactly once, within the timeout, forwarding the request if it must. */
  void submit(Request request, long timeoutMillis, Consumer<Reply> reply);

  /** Does the same for a request that may change something, and may be a late copy. */
  default void submit(Request request, Sending sending, long timeoutMillis, Consumer<Reply> reply) {
    submit(request, timeoutMillis, reply);
  }

  /**
   * Answers exactly once. Events follow the answer, and only if it is {@link Answer.Watching}.
   *
   * @param after the last edit that the watcher has; without it the watch starts with a snapshot
   * @param local whether the events must come from this server's own replica
   */
  Watch watch(
      String board,
      OptionalLong after,
      boolean local,
      Consumer<Reply> reply,
      Consumer<Event> events);

  /**
   * Joins a board's presence. The listener receives the other participants' updates, and must not
   * call back into the service.
   */
  Presence.Participant join(String board, Consumer<Presence> listener);

  /** Returns what says, during the reply to an edit, what that edit has waited for. */
  WaitTracer waits();

  ServerId name();

  /** Returns the id of the cluster that this server has joined, or 0 if it has joined none. */
  long cluster();

  /** Returns the apps that this server has loaded. Any thread may use them. */
  default List<App> apps() {
    return List.of();
  }

  /** Returns the cluster's active format, as far as this server knows. */
  default int format() {
    return Formats.DISK.newest();
  }

  /** Finds whether this server has joined the cluster and its replicas have caught up. */
  void readiness(Consumer<Boolean> found);

  /**
   * Finds whether clients are well served here, although some boards may wait for other servers.
   */
  void readinessForClients(Consumer<Boolean> found);

  /** Reads this server's metrics. */
  void metrics(Consumer<MetricValues> found);

  /**
   * Lists the servers. One of the two callbacks runs within a few seconds; in a large fleet another
   * server may have to be asked.
   */
  void servers(Consumer<List<ServerInfo>> found, Consumer<Answer> failed);

  /**
   * Like {@link #servers}, lists each board's roster, with the likely sequencer first. The result
   * comes in slices, to be read in separate turns, because building it all at once would delay
   * every edit.
   */
  void placement(Consumer<Iterator<Map<String, List<ServerId>>>> found, Consumer<Answer> failed);

  /** Lists this server's replicas. */
  void replicas(Consumer<List<ReplicaInfo>> found);

  /**
   * Serializes this server's own replica of a board anew, and gives an {@link Answer.Found}. It
   * waits a second for the replica to reach {@code at}. If it does not, or if it is beyond that
   * already, the answer is an {@link Answer.Reached}.
   */
  void sample(String board, OptionalLong at, Consumer<Answer> answer);
}
