package tessera.archive;

import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks through the runs of one pack, in their order. */
final class PackCursor {
  private final Pack pack;
  private final Pack.RunReader reader;
  private int nextPage;
  private Iterator<Run> runs = Collections.emptyIterator();

  PackCursor(Pack pack) {
    this.pack = pack;
    this.reader = pack.reader();
  }

  /** Returns the next run that is not known to be unreadable, or null at the end. */
  @Nullable Run next() throws IOException {
    while (true) {
      try {
        Run run = nextOfAll();
        if (run == null || !pack.isUnreadable(run.block())) {
          return run;
        }
      } catch (Pack.UnreadableException e) {
        if (nextPage == 0) {
          return null; // The list of pages is what cannot be read.
        }
      }
    }
  }

  /** Returns the next run, or null at the end. It fails rather than leave one out. */
  @Nullable Run nextOfAll() throws IOException {
    while (!runs.hasNext() && nextPage < pack.pages().size()) {
      runs = pack.runsOn(pack.pages().get(nextPage++)).iterator();
    }
    return runs.hasNext() ? runs.next() : null;
  }

  List<Entry> entriesOf(Run run) throws IOException {
    return reader.entriesOf(run);
  }
}
