package tessera.sim.fleet;

import static java.util.Objects.requireNonNull;
import static tessera.sim.check.Violation.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Event;
import tessera.api.FeedCursor;
import tessera.api.FeedEvent;
import tessera.app.ReusedNames;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.berthplan.BerthPlanApp;

/**
 * A consumer of the feed, which keeps a copy of each board by applying its edits. Each edit must
 * give the hash that it names, so an edit of another era cannot pass for the next one.
 */
public final class SimulatedConsumer {
  private static final String PROMISE = "a consumer's copies follow their boards";

  private final BerthPlanApp app = new BerthPlanApp();
  private final BoardSelection selection;
  private final Map<String, State> copies = new TreeMap<>();
  private final Set<String> deleted = new TreeSet<>();
  private final List<FeedEvent> events = new ArrayList<>();
  private @Nullable FeedCursor cursor;
  private boolean startsNow;

  public SimulatedConsumer(BoardSelection selection) {
    this.selection = selection;
  }

  public SimulatedConsumer startingNow() {
    startsNow = true;
    return this;
  }

  /** Returns a consumer that takes over a part of this one's boards. */
  public SimulatedConsumer splitOff(BoardSelection.Part part) {
    var heir =
        new SimulatedConsumer(new BoardSelection(selection.glob(), part, selection.readable()));
    heir.cursor = cursor;
    copies.entrySet().stream()
        .filter(it -> heir.selection.includes(it.getKey()))
        .forEach(it -> heir.copies.put(it.getKey(), app.restore(it.getValue().toJson())));
    deleted.stream().filter(heir.selection::includes).forEach(heir.deleted::add);
    return heir;
  }

  public CatalogRequest.Changes nextRequest(long waitMillis) {
    return new CatalogRequest.Changes(selection, cursor, startsNow, waitMillis);
  }

  /** Takes a page's events together with its cursor, which it keeps as bytes would. */
  public void store(CatalogAnswer.Page page) {
    page.events().forEach(this::apply);
    events.addAll(page.events());
    var bytes = new Encoder();
    page.cursor().write(bytes);
    cursor = FeedCursor.read(new Decoder(bytes.toBytes()));
  }

  /** Asks until a page is empty and has every board, and returns the events up to then. */
  public List<FeedEvent> drain(SimulatedFleet fleet, ServerId via) {
    int before = events.size();
    for (int pages = 0; ; pages++) {
      require(pages < 1_000, PROMISE, "the feed does not end");
      Submission asked = fleet.planner("consumer").via(via).send(nextRequest(0), via);
      fleet.runUntil(asked::isFinal);
      require(asked.outcome() instanceof CatalogAnswer.Page, PROMISE, "it got %s", asked.outcome());
      var page = (CatalogAnswer.Page) asked.outcome();
      store(page);
      if (page.events().isEmpty() && page.unavailable().isEmpty()) {
        return List.copyOf(events.subList(before, events.size()));
      }
    }
  }

  private void apply(FeedEvent event) {
    String board = event.board();
    if (event instanceof FeedEvent.State given) {
      copies.put(board, app.restore(given.state().json()));
      require(hashOf(board).equals(given.state().hash()), PROMISE, "%s has another hash", board);
    } else if (event instanceof FeedEvent.Edit applied) {
      Event.Edit edit = applied.edit();
      State copy = requireNonNull(copies.get(board));
      ((ReusedNames) copy).recordReusedNames();
      boolean fits =
          copy.apply(edit.opsJson(), edit.seq()).isEmpty() && copy.hash().equals(edit.hash());
      require(fits, PROMISE, "edit %d of %s does not fit the copy", edit.seq(), board);
    } else if (event instanceof FeedEvent.Fate fate) {
      boolean isNews =
          switch (fate.type()) {
            case DELETED -> deleted.add(board);
            case UNDELETED -> deleted.remove(board);
            case PURGED -> {
              deleted.remove(board);
              yield copies.remove(board) != null;
            }
          };
      require(isNews, PROMISE, "it got %s again", fate);
    }
  }

  public List<FeedEvent> events() {
    return events;
  }

  public Set<String> boards() {
    return copies.keySet();
  }

  public StateHash hashOf(String board) {
    return requireNonNull(copies.get(board)).hash();
  }

  public boolean isDeleted(String board) {
    return deleted.contains(board);
  }
}
