package tessera.bench.load;

import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.client.Outcome;

/**
 * A planner that sends what a {@link LibraryPlanner} would send to a healthy cluster, and feeds the
 * same checks, for less processor time. It resends and reconnects, but does not notice a silent
 * server or fail over, so runs with faults do not use it. See journal/experiments/lean-planners.md.
 */
final class LeanPlanner implements Planner {
  private static final int ANY_SERVER = -1;

  final LeanClient client;

  private final String id;
  private final int maxLinks;
  private final List<LeanLink> links = new ArrayList<>(2);
  private final LeanEdits edits = new LeanEdits(this);
  private int pinned = ANY_SERVER;
  private boolean closed;

  LeanPlanner(LeanClient client, int maxLinks) {
    var random = new byte[9];
    ThreadLocalRandom.current().nextBytes(random);
    this.id = Base64.getUrlEncoder().encodeToString(random);
    this.client = client;
    this.maxLinks = maxLinks;
  }

  @Override
  public String id() {
    return id;
  }

  @Override
  public void stayWith(String server) {
    pinned = client.numberOf(server);
  }

  @Override
  public CompletableFuture<?> connect(Board home, Collection<Board> watched) {
    var accepted = new ArrayList<CompletableFuture<?>>();
    for (Board board : watched) {
      var watch = new LeanWatch(this, board);
      linkForWatch(board).submit(watch);
      accepted.add(watch.accepted);
    }
    linkFor(home);
    return CompletableFuture.allOf(accepted.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void edit(List<OperationMix.Part> parts, boolean ordered, Consumer<Outcome> done) {
    edits.submit(parts, ordered, done);
  }

  /** As in the library, any member will do, and watches leave half of the links for edits. */
  private LeanLink linkForWatch(Board board) {
    for (int i = 0; pinned == ANY_SERVER && i < board.members.length; i++) {
      int member = board.members[Math.floorMod(id.hashCode() + i, board.members.length)];
      LeanLink link = linkTo(member, maxLinks / 2);
      if (link != null) {
        return link;
      }
    }
    return linkFor(board);
  }

  /** A planner that may open no more links prefers one to a member, which need not forward. */
  LeanLink linkFor(Board board) {
    LeanLink link = linkTo(pinned == ANY_SERVER ? board.route : pinned, maxLinks);
    for (int i = 0; link == null && i < board.members.length; i++) {
      link = linkTo(board.members[i], 0);
    }
    return link != null ? link : links.get(0);
  }

  /** Returns the link to a server. It opens one if the planner has fewer than {@code limit}. */
  private @Nullable LeanLink linkTo(int server, int limit) {
    for (int i = links.size() - 1; i >= 0; i--) {
      if (links.get(i).server == server) {
        if (!links.get(i).fd().isOpen()) {
          links.set(i, client.connect(server));
        }
        return links.get(i);
      }
    }
    if (links.size() >= limit) {
      return null;
    }
    LeanLink link = client.connect(server);
    links.add(link);
    return link;
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
    links.forEach(LeanLink::close);
    edits.abandon();
  }
}
