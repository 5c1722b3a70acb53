package tessera.archive;

import java.util.ArrayList;
import java.util.List;

/** Collects copies of the consecutive entries in a range, until they have reached a size. */
public final class EntryPage {
  private final List<Entry> entries = new ArrayList<>();
  private final long after;
  private final long end;
  private final int maxBytes;
  private long bytes;
  private boolean maySkipNewestPack;

  /** Makes an empty page for the ordinals above {@code after}, up to and including {@code end}. */
  public EntryPage(long after, long end, int maxBytes) {
    this.after = after;
    this.end = end;
    this.maxBytes = maxBytes;
  }

  /**
   * Lets the page take the newest pack's entries from memory, if they are still there. Other pages
   * do not, since their reads are how a file that was damaged or deleted is soon noticed.
   */
  public void allowMemory() {
    maySkipNewestPack = true;
  }

  boolean maySkipNewestPack() {
    return maySkipNewestPack;
  }

  /** Takes the entry if it is the next one, and the page is not full. */
  public void offer(Entry entry) {
    if (!isFull() && entry.ordinal() == last() + 1) {
      entries.add(entry.unshared());
      bytes += entry.length();
    }
  }

  public boolean isFull() {
    return bytes >= maxBytes || last() >= end;
  }

  /** Returns the ordinal after which the page goes on. */
  public long last() {
    return after + entries.size();
  }

  public long end() {
    return end;
  }

  int maxBytes() {
    return maxBytes;
  }

  public List<Entry> entries() {
    return entries;
  }
}
