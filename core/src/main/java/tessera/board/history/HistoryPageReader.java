package tessera.board.history;

import static tessera.board.history.EditHistory.NOTES_PER_SHEET;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.EditPart;
import tessera.group.api.Group;
import tessera.log.Ledger;

/** One read of the history: first the notes in a batch, then their messages, many at a time. */
public final class HistoryPageReader {
  public static final int MAX_EDITS = 4_096;

  /** A page ends with the edit that brings it to this size. */
  public static final int MAX_BYTES = 1 << 20;

  public static final int MAX_READS_IN_FLIGHT = 64;

  /** The sheet that was open when the read began. */
  record Batch(long index, byte[] notes) {}

  private final Group group;
  private final Ledger ledger;
  private final Batch open;
  private final String board;
  private final long after;
  private final int wanted;
  private final Consumer<List<Event.Edit>> done;

  private final List<HistoryRecord> notes = new ArrayList<>();
  private final List<Event.@Nullable Edit> events = new ArrayList<>();
  private long bytes;
  private int inFlight;
  private boolean hasHole;

  HistoryPageReader(
      Group group,
      Ledger ledger,
      Batch open,
      String board,
      long after,
      long count,
      Consumer<List<Event.Edit>> done) {
    this.group = group;
    this.ledger = ledger;
    this.open = open;
    this.board = board;
    this.after = after;
    this.wanted = (int) Math.min(count, MAX_EDITS);
    this.done = done;
  }

  void read() {
    long index = (after + notes.size()) / NOTES_PER_SHEET + 1;
    if (index == open.index()) {
      take(open.notes());
      readMessages();
    } else {
      ledger.read(index, (wanted - notes.size()) * HistoryRecord.MAX_BYTES, this::onSheets);
    }
  }

  private void take(byte[] sheet) {
    List<HistoryRecord> all = HistoryRecord.readAll(sheet);
    for (int i = (int) ((after + notes.size()) % NOTES_PER_SHEET);
        i < all.size() && !isFull();
        i++) {
      notes.add(all.get(i));
      bytes += all.get(i).messageBytes();
    }
  }

  private void onSheets(List<byte[]> sheets) {
    sheets.forEach(this::take);
    if (sheets.isEmpty() || isFull()) {
      readMessages();
    } else {
      read();
    }
  }

  private boolean isFull() {
    return notes.size() == wanted || bytes >= MAX_BYTES;
  }

  private void readMessages() {
    while (!hasHole && events.size() < notes.size() && inFlight < MAX_READS_IN_FLIGHT) {
      int index = events.size();
      events.add(null);
      inFlight++;
      group.readMessage(notes.get(index).position(), message -> onMessage(index, message));
    }
    if (inFlight == 0) {
      done.accept(eventsBeforeAnyHole());
    }
  }

  private void onMessage(int index, byte @Nullable [] message) {
    inFlight--;
    HistoryRecord note = notes.get(index);
    EditPart part =
        message == null ? null : EditPart.in(BoardMessage.read(message), note.position());
    if (part != null) {
      events.set(index, note.toEvent(board, after + 1 + index, part));
    } else {
      hasHole = true;
    }
    readMessages();
  }

  private List<Event.Edit> eventsBeforeAnyHole() {
    var page = new ArrayList<Event.Edit>(events.size());
    for (Event.Edit event : events) {
      if (event == null) {
        break;
      }
      page.add(event);
    }
    return page;
  }
}
