package tessera.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Metrics;
import tessera.log.Log.Shelf;
import tessera.log.Part.Kind;

/**
 * Rebuilds the ledgers from the frames and flaws that the {@link Scanner} finds.
 *
 * <p>A flaw <em>freezes</em> its ledger: later changes may rest on what was lost, so they are
 * skipped, and the ledger keeps what it held before. It thaws at a base, which rests on nothing, or
 * where an earlier recovery met the same flaw and {@linkplain Kind#RESUME resumed} from the same
 * contents. History does the reverse, and keeps what comes after the flaw.
 */
final class Recovery implements Scanner.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /** One ledger, as far as the log has been read. */
  static final class Recovered {
    private final long key;
    private Contents contents = new Contents();
    private long lastChange = Position.NONE;
    private boolean flawed;

    private Recovered(long key) {
      this.key = key;
    }

    long key() {
      return key;
    }

    Contents contents() {
      return contents;
    }

    /** The position of the last change that the contents include. */
    long lastChange() {
      return lastChange;
    }

    /** Whether it has damage that no earlier recovery has put on record. */
    boolean isFlawed() {
      return flawed;
    }

    private boolean isHistory() {
      return Key.isOn(key, Shelf.HISTORY);
    }

    private void onChange(List<Part> parts, long position) {
      Part first = parts.get(0);
      if (first.kind().opensBase()) {
        if (flawed && !isHistory()) {
          contents.records().clear();
        }
        flawed = false;
      } else if (first.kind() == Kind.RESUME) {
        flawed = first.index() != lastChange;
      }
      if (!flawed || isHistory()) {
        for (Part part : parts) {
          contents.apply(part, position);
        }
        lastChange = position;
      }
    }

    private void onFlaw() {
      flawed = true;
      if (isHistory()) {
        contents.records().clear();
      }
    }

    private void finish(boolean headMissing) {
      boolean hasBase = contents.basePosition() != Position.NONE;
      if (!hasBase && !isHistory()) {
        contents = new Contents();
      }
      // History needs no base, so its lack of one says nothing.
      flawed |= !hasBase && (headMissing || !isHistory());
      if (flawed) {
        contents.markDamaged();
      }
    }
  }

  private final Long2ObjectHashMap<Recovered> ledgers = new Long2ObjectHashMap<>();
  private final List<Part> parts = new ArrayList<>();
  private long changeStart = Position.NONE;
  private boolean partContinues;
  private int flaws;
  private int blindFlaws;
  private boolean headMissing;
  private boolean tornTail;

  @Override
  public void onFrame(Frame frame, long position) {
    if (frame.has(Frame.OPENS)) {
      abandonChange(); // If one was under way, a crash cut it short.
      if (frame.has(Frame.CLOSES)) {
        ledger(frame.key()).onChange(List.of(toPart(frame, position)), position);
        return;
      }
      changeStart = position;
    } else if (changeStart == Position.NONE) {
      return; // Its start was reclaimed or damaged.
    }
    Part part = toPart(frame, position);
    parts.add(partContinues ? join(parts.remove(parts.size() - 1), part) : part);
    partContinues = frame.has(Frame.CONTINUES);
    if (frame.has(Frame.CLOSES)) {
      ledger(frame.key()).onChange(parts, changeStart);
      abandonChange();
    }
  }

  private static Part toPart(Frame frame, long position) {
    Kind kind = frame.kind();
    if (kind != Kind.RESUME && (frame.index() < 0 || frame.index() == Long.MAX_VALUE)) {
      throw UnreadableLogException.impossible("a record's index");
    }
    byte[] payload = Part.NO_PAYLOAD;
    if (kind == Kind.STATE) {
      payload = new byte[frame.payloadBytes()];
      frame.copyPayload(payload, 0);
    }
    return new Part(kind, frame.index(), new long[] {Place.of(position, frame.length())}, payload);
  }

  private static Part join(Part start, Part piece) {
    long[] places = Arrays.copyOf(start.places(), start.places().length + 1);
    places[places.length - 1] = piece.places()[0];
    int length = start.payload().length;
    byte[] payload = Arrays.copyOf(start.payload(), length + piece.payload().length);
    System.arraycopy(piece.payload(), 0, payload, length, piece.payload().length);
    return new Part(start.kind(), start.index(), places, payload);
  }

  private void abandonChange() {
    parts.clear();
    partContinues = false;
    changeStart = Position.NONE;
  }

  @Override
  public void onFlaw(long key) {
    flaws++;
    abandonChange();
    ledger(key).onFlaw();
  }

  @Override
  public void onBlindFlaw() {
    blindFlaws++;
    abandonChange();
    ledgers.values().forEach(Recovered::onFlaw);
  }

  @Override
  public void onHeadMissing() {
    headMissing = true;
    blindFlaws++;
  }

  @Override
  public void onTornTail() {
    tornTail = true;
  }

  private Recovered ledger(long key) {
    Recovered ledger = ledgers.get(key);
    if (ledger == null) {
      ledger = new Recovered(key);
      ledger.flawed = blindFlaws > 0; // It may have begun in what was lost.
      ledgers.put(key, ledger);
    }
    return ledger;
  }

  /** Reports what was found, and returns the ledgers, oldest base first. */
  List<Recovered> finish(Metrics metrics) {
    var all = new ArrayList<>(ledgers.values());
    all.forEach(ledger -> ledger.finish(headMissing));
    all.sort(
        Comparator.comparingLong((Recovered ledger) -> ledger.contents.basePosition())
            .thenComparingLong(Recovered::key));
    long damaged = all.stream().filter(Recovered::isFlawed).count();
    metrics
        .counter("log_torn_tails_total", "Unfinished writes that recovery cut off.")
        .add(tornTail ? 1 : 0);
    metrics
        .counter("log_flaws_total", "Places where recovery found synced bytes lost.")
        .add(flaws + blindFlaws);
    metrics
        .counter("log_damaged_ledgers_total", "Ledgers that recovery found newly damaged.")
        .add(damaged);
    if (damaged + flaws + blindFlaws > 0) {
      LOG.warn(
          "The log has {} bad frames and {} unreadable stretches; {} of {} ledgers newly lost data",
          flaws,
          blindFlaws,
          damaged,
          all.size());
    }
    return all;
  }
}
