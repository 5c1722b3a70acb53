package tessera.archive;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Frees the room of the entries that a {@link Survey} found to be unwanted. It rewrites the packs
 * that consist mostly of them, and as many others as it takes to reach a size.
 */
final class Sweep implements Task {
  private static final double WASTEFUL_SHARE = 0.5;

  private final PackStore store;
  private final Survey survey;
  private final long targetBytes;
  private final Queue<Survey.Waste> left;
  private @Nullable Merge rewrite;

  Sweep(PackStore store, Survey survey, long targetBytes) {
    this.store = store;
    this.survey = survey;
    this.targetBytes = targetBytes;
    this.left = new ArrayDeque<>(survey.waste());
  }

  @Override
  public boolean step() throws IOException {
    if (rewrite != null) {
      rewrite = rewrite.step() ? null : rewrite;
      return false;
    }
    Survey.Waste next = left.poll();
    Room room = store.room();
    boolean isTooLarge = room.usedBytes() > targetBytes;
    if (next == null || (next.share() < WASTEFUL_SHARE && !isTooLarge)) {
      return true;
    }
    List<Pack> pack = List.of(next.pack());
    long wantedBytes = (long) (next.pack().bytes() * (1 - next.share()));
    if (2 * wantedBytes <= room.space().free()) {
      rewrite = new Merge(store, pack, survey::floorOf);
    } else if (isTooLarge) {
      // The next survey misses the wanted entries, and their owners fetch them again.
      store.replace(pack, Optional.empty());
    }
    return false;
  }
}
