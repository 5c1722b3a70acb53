package tessera.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Archival;
import tessera.api.Event;
import tessera.api.Presence;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.ServerId;
import tessera.board.Boards;
import tessera.cluster.ClusterCreation;
import tessera.fleet.Pulse;
import tessera.presence.Rooms;
import tessera.routing.Deadlines;
import tessera.routing.Router;

/** The {@link Service} of one node: it hands each request to the part that sees it through. */
final class NodeService implements Service {
  /** Starts a {@link ClusterCreation}. */
  interface ClusterCreator {
    void submit(long deadlineNanos, Consumer<Answer> answer);
  }

  private static final long WATCH_TIMEOUT_MILLIS = 5_000;
  private static final long MAX_TIMEOUT_MILLIS = 3_600_000;

  private final ServerId self;
  private final Resolver resolver;
  private final Router router;
  private final MultiBoardRequests multiBoard;
  private final Boards boards;
  private final DirectoryRequests directoryRequests;
  private final ClusterCreator clusterCreator;
  private final Listings listings;
  private final Pulse pulse;
  private final Inspector inspector;
  private final Rooms rooms;
  private final Deadlines deadlines;

  NodeService(
      ServerId self,
      Resolver resolver,
      Router router,
      MultiBoardRequests multiBoard,
      Boards boards,
      DirectoryRequests directoryRequests,
      ClusterCreator clusterCreator,
      Listings listings,
      Pulse pulse,
      Inspector inspector,
      Rooms rooms,
      Deadlines deadlines) {
    this.self = self;
    this.resolver = resolver;
    this.router = router;
    this.multiBoard = multiBoard;
    this.boards = boards;
    this.directoryRequests = directoryRequests;
    this.clusterCreator = clusterCreator;
    this.listings = listings;
    this.pulse = pulse;
    this.inspector = inspector;
    this.rooms = rooms;
    this.deadlines = deadlines;
  }

  @Override
  public void submit(Request request, long timeoutMillis, Consumer<Reply> reply) {
    long deadlineNanos = deadlineAfter(timeoutMillis);
    if (request instanceof Request.Edit edit) {
      if (edit.parts().size() > 1) {
        multiBoard.edit(edit, deadlineNanos, pulse.timing(reply));
      } else {
        resolver.submit(edit.parts().get(0).board(), edit, deadlineNanos, pulse.timing(reply));
      }
      return;
    }
    Consumer<Answer> answer = given -> reply.accept(new Reply(given, null));
    if (DirectoryRequests.includes(request)) {
      directoryRequests.submit(request, deadlineNanos, answer);
    } else if (request instanceof Request.FoundCluster) {
      clusterCreator.submit(deadlineNanos, answer);
    } else if (request instanceof Request.ReadCut cut) {
      multiBoard.read(cut, deadlineNanos, answer);

    } else {
      resolver.submit(boardOf(request), request, deadlineNanos, reply);
    }
  }

  private static String boardOf(Request request) {
    if (request instanceof Request.Read read) {
      return read.board();
    } else if (request instanceof Request.History history) {
      return history.board();
    } else if (request instanceof Archival archival) {
      return archival.board();
    }
    return ((Request.Barrier) request).board();
  }

  @Override
  public Watch watch(
      String board,
      OptionalLong after,
      boolean local,
      Consumer<Reply> reply,
      Consumer<Event> events) {
    long deadlineNanos = deadlineAfter(WATCH_TIMEOUT_MILLIS);
    var watch = new WatchRequest(after, deadlineNanos, reply, events);
    resolver.resolve(
        board,
        deadlineNanos,
        route -> {
          if (local) {
            watch.beginLocally(route, self, resolver, boards, deadlines);
          } else {
            watch.beginAnywhere(route, router, resolver);
          }
        },
        watch::answer);
    return watch;
  }

  /** A little early, so that the answer has time to reach the client. */
  private long deadlineAfter(long timeoutMillis) {
    long timeoutNanos = MILLISECONDS.toNanos(Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS));
    return deadlines.nanos() + timeoutNanos - timeoutNanos / 32;
  }

  @Override
  public Presence.Seat join(String board, Consumer<Presence> listener) {
    return rooms.join(board, listener);
  }

  @Override
  public ServerId name() {
    return self;
  }

  @Override
  public boolean isReady() {
    return inspector.isReady();
  }

  @Override
  public void servers(Consumer<List<ServerInfo>> found, Consumer<Answer> failed) {
    listings.servers(found, failed);
  }

  @Override
  public void placement(
      Consumer<Iterator<Map<String, List<ServerId>>>> found, Consumer<Answer> failed) {
    listings.placement(found, failed);
  }

  @Override
  public Iterator<List<ReplicaInfo>> replicas() {
    return inspector.replicas();
  }
}
