package tessera.bench.load;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.client.Event;

/**
 * Checks that answers and watchers agree on one board's order. Each {@code seq} must have one edit
 * and one hash, and no watcher may see a gap or a duplicate.
 */
final class OrderChecker {
  /** The edit that gives a board its first calls. Watchers start after it. */
  static final long FIRST_SEQ = 1;

  /**
   * Limits the edits that some watcher has yet to see. Beyond it, the oldest counts as never seen.
   */
  private static final int MAX_OPEN = 1 << 18;

  /** Is notified of when watchers see edits, and of violations. */
  interface Listener {
    void onSeen(long dueNanos, long seenNanos);

    void onNeverSeen(long dueNanos, int watchers);

    void onWrong(String what);
  }

  /** What is known of one seq. An event often comes before the answer that says when it was due. */
  private static final class Entry {
    @Nullable String client;
    long n;
    @Nullable String hash;
    boolean confirmed;
    long dueNanos;
    int sightings;
    long @Nullable [] earlyNanos;
  }

  private final String board;
  private final Listener judge;
  private final BitSet confirmedSeqs = new BitSet(0);

  /** With open addressing, each removal would scan all the later seqs of a backlog. */
  private final Map<Long, Entry> open = new HashMap<>(2);

  private long oldestOpenSeq = FIRST_SEQ + 1;
  private long sent = FIRST_SEQ;
  private long confirmed = FIRST_SEQ;
  private volatile long highestConfirmedSeq = FIRST_SEQ;
  private int watchers;
  private long watchedSeq;
  private String watchedHash = "";

  OrderChecker(String board, Listener judge) {
    this.board = board;
    this.judge = judge;
  }

  /** Returns a seq that the edit must come after. */
  long onSent() {
    sent++;
    return highestConfirmedSeq;
  }

  void onConfirmed(long seq, long afterSeq, String client, long n, long dueNanos) {
    if (seq <= afterSeq) {
      wrong("an edit got seq " + seq + ", though sent after " + afterSeq + " was confirmed");
    } else if (isPossible(seq)) {
      if (confirmedSeqs.get((int) seq)) {
        wrong("two edits were confirmed at seq " + seq);
      }
      confirmedSeqs.set((int) seq);
      confirmed++;
      if (seq > highestConfirmedSeq) {
        highestConfirmedSeq = seq;
      }
      if (watchers > 0 && seq >= oldestOpenSeq) {
        confirm(seq, client, n, dueNanos);
      }
    }
  }

  private void confirm(long seq, String client, long n, long dueNanos) {
    Entry entry = entry(seq);
    checkName(entry, seq, client, n);
    entry.confirmed = true;
    entry.dueNanos = dueNanos;
    for (int i = 0; entry.earlyNanos != null && i < entry.sightings; i++) {
      judge.onSeen(dueNanos, entry.earlyNanos[i]);
    }
    retire();
  }

  /**
   * Adds a watcher that has the board at {@link #FIRST_SEQ}. Call it only before the load starts.
   */
  Consumer<Event> newWatcher(LongSupplier nanos) {
    watchers++;
    return new Consumer<>() {
      private long seq = FIRST_SEQ;

      @Override
      public void accept(Event event) {
        if (event instanceof Event.Applied edit) {
          if (edit.seq() != seq + 1) {
            wrong("a watcher at seq " + seq + " was given edit " + edit.seq());
          }
          advance(edit.seq(), edit.hash(), edit);
        } else if (event instanceof Event.Snapshot snapshot) {
          if (snapshot.seq() < seq) {
            wrong("a watcher at seq " + seq + " was taken back to " + snapshot.seq());
          }
          advance(snapshot.seq(), snapshot.hash(), null);
        } else if (event instanceof Event.Ended ended && !ended.reason().equals("closed")) {
          wrong("a watch was ended: " + ended.message());
        }
      }

      private void advance(long to, String hash, Event.@Nullable Applied edit) {
        if (to > seq && isPossible(to)) {
          onWatched(seq, to, hash, edit, nanos.getAsLong());
          seq = to;
        }
      }
    };
  }

  private void onWatched(
      long from, long to, String hash, Event.@Nullable Applied edit, long nowNanos) {
    for (long seq = Math.max(from + 1, oldestOpenSeq); seq <= to; seq++) {
      sight(entry(seq), nowNanos);
    }
    Entry entry = open.get(to);
    if (entry != null) {
      if (entry.hash != null && !entry.hash.equals(hash)) {
        wrong("watchers were given different hashes at seq " + to);
      }
      entry.hash = hash;
      if (edit != null) {
        checkName(entry, to, edit.client(), edit.n());
      }
    }
    if (to > watchedSeq) {
      watchedSeq = to;
      watchedHash = hash;
    }
    retire();
  }

  private void sight(Entry entry, long nowNanos) {
    if (entry.confirmed) {
      judge.onSeen(entry.dueNanos, nowNanos);
    } else {
      if (entry.earlyNanos == null) {
        entry.earlyNanos = new long[watchers];
      }
      entry.earlyNanos[entry.sightings] = nowNanos;
    }
    entry.sightings++;
  }

  /** May be called from any thread. */
  long highestConfirmedSeq() {
    return highestConfirmedSeq;
  }

  boolean watchersAreCaughtUp() {
    return watchers == 0 || oldestOpenSeq > highestConfirmedSeq;
  }

  /** The run is over, and what watchers have not seen by now they never will. */
  void close() {
    while (!open.isEmpty()) {
      retireOldest();
    }
  }

  /** Checks a default read, made when no edit was under way or in doubt. */
  void checkFinal(long seq, String hash) {
    if (seq != confirmed || seq != highestConfirmedSeq) {
      wrong(
          "it ends at seq " + seq + ", after " + confirmed + " edits up to " + highestConfirmedSeq);
    } else if (watchedSeq > seq || (watchedSeq == seq && !watchedHash.equals(hash))) {
      wrong(
          "it ends at seq "
              + seq
              + " as "
              + hash
              + ", but was watched at "
              + watchedSeq
              + " as "
              + watchedHash);
    }
  }

  private void checkName(Entry entry, long seq, String client, long n) {
    if (entry.client != null && (entry.n != n || !entry.client.equals(client))) {
      wrong("seq " + seq + " is both " + entry.client + "/" + entry.n + " and " + client + "/" + n);
    }
    entry.client = client;
    entry.n = n;
  }

  private boolean isPossible(long seq) {
    if (seq > sent) {
      wrong("it has reached seq " + seq + ", though only " + sent + " edits were sent");
    }
    return seq <= sent;
  }

  private Entry entry(long seq) {
    Entry entry = open.get(seq);
    if (entry == null) {
      entry = new Entry();
      open.put(seq, entry);
    }
    return entry;
  }

  private void retire() {
    while (open.size() > MAX_OPEN || isComplete(open.get(oldestOpenSeq))) {
      retireOldest();
    }
  }

  private boolean isComplete(@Nullable Entry entry) {
    return entry != null && entry.confirmed && entry.sightings == watchers;
  }

  private void retireOldest() {
    Entry entry = open.remove(oldestOpenSeq++);
    if (entry != null && entry.confirmed && entry.sightings < watchers) {
      judge.onNeverSeen(entry.dueNanos, watchers - entry.sightings);
    }
  }

  void wrong(String what) {
    judge.onWrong(board + ": " + what);
  }
}
