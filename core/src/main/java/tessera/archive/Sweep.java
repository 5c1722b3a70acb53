package tessera.archive;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Frees the room of the entries that a {@link Survey} found to be unwanted. It rewrites the packs
 * that consist mostly of them, and as many others as it takes to reach a size. A pack whose wanted
 * entries find no room stays as it is.
 */
final class Sweep implements Task {
  private static final double WASTEFUL_SHARE = 0.5;
  private static final double WASTEFUL_SHARE_OF_FULL_DISK = 0.1;

  private final PackStore store;
  private final SharedRoom room;
  private final Survey survey;
  private final long targetBytes;
  private final Queue<Survey.Waste> left;
  private final Queue<Pack> superfluous;
  private @Nullable Merge rewrite;

  Sweep(PackStore store, SharedRoom room, Survey survey, long targetBytes) {
    this.store = store;
    this.room = room;
    this.survey = survey;
    this.targetBytes = targetBytes;
    this.left = new ArrayDeque<>(survey.waste());
    this.superfluous = new ArrayDeque<>(survey.superfluous());
    left.removeIf(waste -> superfluous.contains(waste.pack()));
  }

  @Override
  public boolean step() throws IOException {
    while (!superfluous.isEmpty()) {
      store.replace(List.of(superfluous.remove()), Optional.empty());
    }
    if (rewrite != null) {
      rewrite = rewrite.step() ? null : rewrite;
      return false;
    }
    Survey.Waste next = left.poll();
    if (next == null) {
      return true;
    }
    Room now = room.measure(store.bytes(), store.folder().space());
    boolean isWorthIt =
        next.share() >= (now.affordsCopyOf(0) ? WASTEFUL_SHARE : WASTEFUL_SHARE_OF_FULL_DISK);
    if (!isWorthIt && now.usedBytes() <= targetBytes) {
      return true;
    }
    if (next.pack().bytes() * (1 - next.share()) <= now.space().free()) {
      rewrite = new Merge(store, List.of(next.pack()), survey::floorOf);
    }
    return false;
  }
}
