package tessera.log;

import static java.util.Objects.requireNonNull;
import static tessera.log.Log.Namespace.HISTORY;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Lists the histories that the log had forgotten, and that one of its images describes. The state
 * of a history's ledger is the only key to its files, and begins with eight bytes that identify it.
 * No two ledgers may describe one history. The application erases a ledger that it has no use for.
 */
public final class FoundHistories {
  /** The ledger of the list. */
  public static final int LEDGER = Integer.MAX_VALUE - 2;

  /** Stands for the group if the ledger is that of a set-aside copy. */
  public static final int OF_A_COPY = -1;

  /** Stands for the group if the history is kept only for what an image may yet yield. */
  public static final int OF_NOBODY = -2;

  /**
   * A ledger whose state an image has supplied.
   *
   * @param mark the era in which the group's replica recorded it, or the time of the copy. It is
   *     negative for a history that the replica has {@linkplain #addSpared spared}
   */
  public record Found(int ledger, int group, long mark) {}

  private final Log log;
  private final Map<Integer, Found> byLedger = new TreeMap<>();
  private @Nullable Map<Long, Integer> ledgersById;
  private boolean isUnsaved;
  private int nextLedger = SharedHistory.END_OF_COPIES;

  public FoundHistories(Log log) {
    this.log = log;
    byte[] state = log.ledger(HISTORY, LEDGER).state();
    if (state != null) {
      new Decoder(state)
          .list(in -> new Found((int) in.fixed64(), (int) in.fixed64(), in.fixed64()))
          .forEach(found -> byLedger.put(found.ledger, found));
      isUnsaved = byLedger.keySet().removeIf(number -> !hasId(log.ledger(HISTORY, number)));
    }
  }

  /** Erases each damaged ledger whose history has since passed to another ledger. */
  public void eraseStaleKeys() {
    for (int number : log.ledgers(HISTORY)) {
      Ledger ledger = log.ledger(HISTORY, number);
      if (ledger.wasDamaged()
          && hasId(ledger)
          && !Objects.equals(ledgersById().get(idIn(ledger)), number)) {
        ledger.erase();
        isUnsaved |= byLedger.remove(number) != null;
      }
    }
  }

  /** Stands for the group if the ledger is a former history of the copy with this number. */
  public static int ownerFor(int copyNumber) {
    return OF_NOBODY - 1 - copyNumber;
  }

  public List<Found> all() {
    return List.copyOf(byLedger.values());
  }

  /** Adds a history that a replica has had before its present one, unless a ledger has it. */
  public void addFormer(int group, int era, Ledger source) {
    if (isSoundKey(source) && !ledgersById().containsKey(idIn(source))) {
      add(new Found(freeLedger(), group, era), source);
    }
  }

  /** Lists an empty ledger, to which a replica is about to give its present history. */
  public int addSpared(int group, long mark) {
    var found = new Found(freeLedger(), group, mark);
    put(found);
    return found.ledger;
  }

  /** Lists a ledger, in place of what was listed for it. */
  public void put(Found found) {
    byLedger.put(found.ledger, found);
    isUnsaved = true;
    save();
  }

  private int freeLedger() {
    while (log.ledger(HISTORY, nextLedger).state() != null) {
      nextLedger++;
    }
    return nextLedger;
  }

  /** Gives a history to the set-aside copy with this number and time, unless it has an owner. */
  public void addOfCopy(int number, long wallMillis, Ledger source) {
    if (isOwnerless(source)) {
      add(new Found(SharedHistory.ledgerOfCopy(number), OF_A_COPY, wallMillis), source);
    }
  }

  private void add(Found found, Ledger source) {
    putBack(found.ledger, source);
    byLedger.put(found.ledger, found);
    isUnsaved = true;
  }

  /** Gives a history to the ledger of its replica or its copy. It is then no former one. */
  public void putBack(int number, Ledger source) {
    Integer before = hasId(source) ? ledgersById().put(idIn(source), number) : null;
    if (before != null && isFormer(before)) {
      log.ledger(HISTORY, before).erase();
    }
    log.ledger(HISTORY, number).putState(requireNonNull(source.state()));
  }

  /** Returns whether no replica and no copy has the source's history. */
  boolean isOwnerless(Ledger source) {
    if (!isSoundKey(source)) {
      return false;
    }
    Integer number = ledgersById().get(idIn(source));
    return number == null || isFormer(number);
  }

  private boolean isFormer(int number) {
    Found found = byLedger.get(number);
    return found != null && found.group != OF_A_COPY;
  }

  private Map<Long, Integer> ledgersById() {
    if (ledgersById == null) {
      ledgersById = new HashMap<>();
      for (int number : log.ledgers(HISTORY)) {
        Ledger ledger = log.ledger(HISTORY, number);
        if (isSoundKey(ledger) || (hasId(ledger) && !ledgersById.containsKey(idIn(ledger)))) {
          ledgersById.put(idIn(ledger), number);
        }
      }
    }
    return ledgersById;
  }

  private static boolean hasId(Ledger ledger) {
    byte[] state = ledger.state();
    return state != null && state.length >= Long.BYTES;
  }

  private static boolean isSoundKey(Ledger ledger) {
    return hasId(ledger) && !ledger.wasDamaged();
  }

  private static long idIn(Ledger ledger) {
    return ByteBuffer.wrap(requireNonNull(ledger.state())).getLong();
  }

  /** Logs the list, if it has changed. */
  public void save() {
    Ledger ledger = log.ledger(HISTORY, LEDGER);
    if (byLedger.isEmpty() && (isUnsaved || ledger.wasDamaged())) {
      ledger.erase();
    } else if (isUnsaved) {
      var out = new Encoder();
      out.list(all(), (it, to) -> to.fixed64(it.ledger).fixed64(it.group).fixed64(it.mark));
      ledger.putState(out.toBytes());
    }
    isUnsaved = false;
  }
}
