package tessera.server.gateway.websocket;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.app.StateHash;
import tessera.server.gateway.connection.RequestCharge;
import tessera.server.gateway.json.ResponseJson;

/**
 * Replaces the backlogs of a shared {@link BoardFeed}'s readers by a snapshot, while the event loop
 * owes its watchers more than it can send. A reader that is still behind at the next snapshot skips
 * this one too, so the slower it is, the fewer it gets. That loop owns this object.
 *
 * <p>The snapshot comes from a read, and is used only if the feed has an edit with its {@code seq}
 * and hash. A reader then skips to just after that edit, so it sees no gap and never goes back.
 */
final class LaggardSnapshots {
  private static final long MIN_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long TIMEOUT_MILLIS = 5_000;

  /** A reader with a smaller backlog catches up in one write. */
  private static final int MIN_BACKLOG_BYTES = FrameBuilder.MAX_BYTES;

  /** The place in the feed just after an edit. */
  private record Place(StateHash hash, long view, FeedLink link, long position) {}

  private final BoardFeed feed;
  private final BoardFeeds feeds;
  private long nextAttemptNanos;
  private @Nullable Attempt attempt;

  LaggardSnapshots(BoardFeed feed) {
    this.feed = feed;
    this.feeds = feed.feeds;
    this.nextAttemptNanos = feeds.ticker.nanoTime();
  }

  /** Notes an event that the feed has queued, after which it ends at that link and position. */
  void onEvent(Event event, FeedLink end, long position, List<FeedReader> readers) {
    if (!(event instanceof Event.Edit edit)) {
      cancel(); // No reader may skip a change of status unawares.
    } else if (attempt != null) {
      attempt.add(edit, end, position);
    } else if (!feed.isStalled()
        && feeds.isOverwhelmed()
        && feeds.ticker.nanoTime() - nextAttemptNanos >= 0) {
      nextAttemptNanos = feeds.ticker.nanoTime() + MIN_INTERVAL_NANOS;
      List<FeedReader> laggards =
          readers.stream().filter(it -> it.bytesBefore(position) > MIN_BACKLOG_BYTES).toList();
      if (!laggards.isEmpty()) {
        var begun = new Attempt(edit.seq(), laggards);
        attempt = begun;
        begun.add(edit, end, position);
        feeds.bridge.submit(
            new Request.Read(edit.board(), OptionalLong.of(edit.seq())),
            TIMEOUT_MILLIS,
            new RequestCharge(feeds.resources.inFlight.newAccount(), "", 0),
            begun::onRead);
      }
    }
  }

  void cancel() {
    attempt = null;
  }

  /** Waits for both the read and the feed, either of which may be ahead. */
  private final class Attempt {
    private final long firstSeq;

    /** A reader that joins later may have asked for nothing older than the place where it did. */
    private final List<FeedReader> laggards;

    private final List<Place> places = new ArrayList<>();
    private Event.@Nullable Snapshot state;

    Attempt(long firstSeq, List<FeedReader> laggards) {
      this.firstSeq = firstSeq;
      this.laggards = laggards;
    }

    void add(Event.Edit edit, FeedLink end, long position) {
      places.add(new Place(edit.hash(), edit.view(), end, position));
      finishIfLevel();
    }

    void onRead(Reply reply) {
      if (attempt != this) {
        return;
      }
      if (reply.answer() instanceof Answer.Found found && found.snapshot().seq() >= firstSeq) {
        state = found.snapshot();
        finishIfLevel();
      } else {
        attempt = null;
      }
    }

    private void finishIfLevel() {
      if (state != null && state.seq() - firstSeq < places.size()) {
        attempt = null;
        Place place = places.get((int) (state.seq() - firstSeq));
        if (place.hash().equals(state.hash())) {
          skipTo(place, state);
        }
      }
    }

    private void skipTo(Place place, Event.Snapshot read) {
      long minBytes = Math.max(MIN_BACKLOG_BYTES, 2 * ResponseJson.bytes(read));
      // A reader that has been told of a stall must read on to its end.
      List<FeedReader> skipping =
          laggards.stream()
              .filter(it -> it.bytesBefore(place.position()) > minBytes && !it.isStalled())
              .toList();
      if (skipping.isEmpty()) {
        return;
      }
      FeedLink link = place.link();
      long position = place.position();
      for (Event event : eventsLastFirst(place, read)) {
        byte[] json = feeds.bridge.writer().object(out -> ResponseJson.event(out, event));
        var before = new FeedLink();
        before.fill(json, feeds.resources.unsent.newAccount(), link);
        link = before;
        position -= json.length;
      }
      for (FeedReader reader : skipping) {
        reader.skipTo(link, position);
      }
      feeds.resources.laggardSnapshots.add(skipping.size());
    }

    /** The read may show a view that the feed has yet to announce, and holds that it never will. */
    private List<Event> eventsLastFirst(Place place, Event.Snapshot read) {
      var snapshot =
          new Event.Snapshot(
                  read.board(),
                  read.seq(),
                  read.hash(),
                  place.view(),
                  read.stateJson(),
                  read.pending())
              .inEra(read.era());
      return feed.holds().isEmpty() && read.pending().isEmpty()
          ? List.of(snapshot)
          : List.of(new Event.Pending(read.board(), feed.holds()), snapshot);
    }
  }
}
