package tessera.node;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.Service;
import tessera.fence.Fence;

/**
 * Shows the fence to clients' watches. A fenced side's boards may work, so their own feeds would
 * call them live, and a page would go on showing a board that has moved on elsewhere. A new watch
 * is refused, and an open one is stalled for as long as the fence lasts.
 */
final class FencedWatches {
  private final Fence fence;
  private final Set<OpenWatch> open = new LinkedHashSet<>();

  FencedWatches(Fence fence) {
    this.fence = fence;
    fence.addListener(() -> List.copyOf(open).forEach(OpenWatch::review));
  }

  /** Begins a watch with the given function, which is passed the callbacks to use. */
  Service.Watch watch(
      String board,
      Consumer<Reply> reply,
      Consumer<Event> events,
      BiFunction<Consumer<Reply>, Consumer<Event>, Service.Watch> begin) {
    Answer refusal = fence.refusal();
    if (refusal != null) {
      reply.accept(new Reply(refusal, null));
      return () -> {};
    }
    var watch = new OpenWatch(board, events);
    Service.Watch source =
        begin.apply(
            given -> {
              reply.accept(given);
              watch.onAnswer(given.answer());
            },
            watch::onEvent);
    return new Service.Watch() {
      @Override
      public void cancel() {
        watch.end();
        source.cancel();
      }

      @Override
      public void setPaused(boolean isPaused) {
        source.setPaused(isPaused);
      }
    };
  }

  private final class OpenWatch {
    private final String board;
    private final Consumer<Event> events;
    private Event.@Nullable Stalled ownStall;
    private boolean isFenced;
    private boolean isOver;

    OpenWatch(String board, Consumer<Event> events) {
      this.board = board;
      this.events = events;
    }

    void onAnswer(Answer answer) {
      if (answer instanceof Answer.Watching && !isOver) {
        open.add(this);
        review();
      }
    }

    void onEvent(Event event) {
      boolean isAboutStall = event instanceof Event.Stalled || event instanceof Event.Live;
      if (isAboutStall) {
        ownStall = event instanceof Event.Stalled stall ? stall : null;
      } else if (event instanceof Event.Ended) {
        end();
      }
      if (!(isAboutStall && isFenced)) {
        events.accept(event);
      }
    }

    void review() {
      Answer.Refused refusal = fence.refusal();
      if (!isOver && isFenced != (refusal != null)) {
        isFenced = refusal != null;
        if (ownStall == null) {
          events.accept(
              refusal == null
                  ? new Event.Live(board)
                  : new Event.Stalled(board, refusal.message()));
        }
      }
    }

    void end() {
      isOver = true;
      open.remove(this);
    }
  }
}
