package tessera.archive;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads all packs, oldest first, so that damage is found while other servers still have the
 * entries. Packs may be replaced between its steps.
 */
final class Scrub implements Task {
  /** With the usual pause between two steps, this makes 70 GB in a day. */
  private static final int STORED_BYTES_PER_STEP = 4 << 20;

  private interface Check {
    void run() throws IOException;
  }

  private final PackStore store;
  private long lastBatchRead;
  private @Nullable Pack current;
  private @Nullable PackCursor cursor;

  Scrub(PackStore store) {
    this.store = store;
  }

  @Override
  public boolean step() throws IOException {
    long bytes = 0;
    for (Pack pack : store.packs()) {
      if (pack.name().lastBatch() <= lastBatchRead) {
        continue;
      }
      if (cursor == null || !pack.equals(current)) {
        check(pack::readPages);
        current = pack;
        cursor = new PackCursor(pack);
      }
      for (Run run = cursor.next(); run != null; run = cursor.next()) {
        if (run.start() == 0) {
          Pack.Block block = run.block();
          check(() -> pack.check(block));
          bytes += run.block().length();
        }
        if (bytes >= STORED_BYTES_PER_STEP) {
          return false;
        }
      }
      lastBatchRead = pack.name().lastBatch();
    }
    return true;
  }

  private static void check(Check check) throws IOException {
    try {
      check.run();
    } catch (Pack.UnreadableException noted) {
      // The pack remembers the block, and those after it must be checked too.
    }
  }
}
