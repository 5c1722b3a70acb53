package tessera.board.history;

import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.Group;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * The applied edits of one replica, for as long as its disk has room. The group has logged each
 * edit already, so the history adds only a {@link HistoryRecord}. Either may be gone, and then so
 * is the edit.
 *
 * <p>Notes go to the log a <em>sheet</em> at a time. The open sheet is the same on every replica,
 * and is part of the board's snapshot, so a restart loses none of it.
 */
public final class EditHistory {
  /** The record at index 1 holds the notes of edits 1 to 16, and so on. */
  public static final int NOTES_PER_SHEET = 16;

  private final Group group;
  private final Log log;
  private final BoardCounters counters;
  private final Consumer<Runnable> home;
  private Ledger sheets;

  // Replicated.
  private final Encoder openSheet = new Encoder(0);
  private long fullSheets;
  private long lastSheetChecksum;

  /** Counts erasures, so that a read that straddles one can be discarded. */
  private int generation;

  /** {@code home} runs what must be done on the server's own thread. */
  public EditHistory(Group group, Log log, BoardCounters counters, Consumer<Runnable> home) {
    this.home = home;
    this.group = group;
    this.log = log;
    this.counters = counters;
    this.sheets = log.ledger(Log.Namespace.HISTORY, group.id().number());
  }

  public void onApplied(long seq, HistoryRecord note) {
    note.write(openSheet);
    if (seq % NOTES_PER_SHEET == 0) {
      long index = seq / NOTES_PER_SHEET;
      byte[] sheet = openSheet.toBytes();
      long checksum = checksumOf(sheet);
      fullSheets = index;
      lastSheetChecksum = checksum;
      home.accept(() -> shelve(index, sheet, checksum));
      openSheet.clear();
    }
  }

  /** Recovery delivers edits again, whose sheets are mostly there. */
  private void shelve(long index, byte[] sheet, long checksum) {
    long last = sheets.lastIndex();
    if (index > last) {
      sheets.append(index, sheet);
    } else if (index == last) {
      verifyLast(checksum);
    }
  }

  /** The board was restored at this {@code seq}, or leapt to it. No message has position 0. */
  public void startAt(long seq) {
    openSheet.clear();
    fullSheets = seq / NOTES_PER_SHEET;
    for (long lost = seq % NOTES_PER_SHEET; lost > 0; lost--) {
      new HistoryRecord(0, 0, 0, StateHash.ZERO).write(openSheet);
    }
  }

  public void write(Encoder out) {
    out.number(fullSheets).number(lastSheetChecksum).bytes(openSheet.toBytes());
  }

  public void restore(Decoder in) {
    fullSheets = in.number();
    lastSheetChecksum = in.number();
    openSheet.clear();
    HistoryRecord.readAll(in.bytes()).forEach(note -> note.write(openSheet));
  }

  /** Passes over what {@link #write} wrote. */
  public static void skip(Decoder in) {
    in.number();
    in.number();
    in.bytes();
  }

  /** The replica starts from a snapshot, which sheets from before the restart may lead up to. */
  public void onStarted() {
    if (sheets.lastIndex() < fullSheets) {
      erase();
    } else if (sheets.lastIndex() == fullSheets) {
      verifyLast(lastSheetChecksum);
    }
  }

  /**
   * The life that wrote the sheets may have diverged, and ended before it could erase them. Its
   * last sheet then differs from this life's.
   */
  private void verifyLast(long expected) {
    if (isEmpty()) {
      return;
    }
    int asked = generation;

    sheets.read(
        sheets.lastIndex(),
        1,
        records -> {
          boolean agrees = !records.isEmpty() && checksumOf(records.get(0)) == expected;
          if (asked == generation && !agrees) {
            erase();
          }
        });
  }

  /** Erases what is on the disk. */
  public void erase() {
    generation++;
    if (sheets.lastIndex() > 0) {
      sheets.erase();
      sheets = log.ledger(Log.Namespace.HISTORY, group.id().number());
    }
  }

  /**
   * Reads a page of up to {@code count} edits from {@code after + 1} on, all of them applied. The
   * callback comes later, with none if the first is not kept.
   */
  public void read(String board, long after, long count, Consumer<List<Event.Edit>> done) {
    int asked = generation;
    Consumer<List<Event.Edit>> checked =
        events -> {
          if (asked == generation && !events.isEmpty()) {
            done.accept(events);
          } else {
            counters.historyMisses().increment();
            done.accept(List.of());
          }
        };
    var open = new HistoryPageReader.Batch(fullSheets + 1, openSheet.toBytes());
    new HistoryPageReader(group, sheets, open, board, after, count, checked).read();
  }

  private boolean isEmpty() {
    return sheets.firstIndex() > sheets.lastIndex();
  }

  private static long checksumOf(byte[] sheet) {
    var crc = new CRC32C();
    crc.update(sheet);
    return crc.getValue();
  }
}
