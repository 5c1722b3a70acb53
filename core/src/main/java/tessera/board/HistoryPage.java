package tessera.board;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.group.Group;
import tessera.log.Ledger;

/** One read of the history: first the notes in a batch, then their messages, many at a time. */
final class HistoryPage {
  static final int MAX_EDITS = 4_096;

  /** A page ends with the edit that brings it to this size. */
  static final int MAX_BYTES = 1 << 20;

  static final int MAX_READS_IN_FLIGHT = 64;

  private final Group group;
  private final Ledger ledger;
  private final String board;
  private final long after;
  private final int wanted;
  private final Consumer<List<Event.Edit>> done;

  private final List<Note> notes = new ArrayList<>();
  private final List<Event.@Nullable Edit> events = new ArrayList<>();
  private long bytes;
  private int inFlight;
  private boolean hasHole;

  HistoryPage(
      Group group,
      Ledger ledger,
      String board,
      long after,
      long count,
      Consumer<List<Event.Edit>> done) {
    this.group = group;
    this.ledger = ledger;
    this.board = board;
    this.after = after;
    this.wanted = (int) Math.min(count, MAX_EDITS);
    this.done = done;
  }

  void read() {
    ledger.read(after + 1 + notes.size(), (wanted - notes.size()) * Note.MAX_BYTES, this::onNotes);
  }

  private void onNotes(List<byte[]> records) {
    for (int i = 0; i < records.size() && !isFull(); i++) {
      Note note = Note.read(records.get(i));
      notes.add(note);
      bytes += note.messageBytes();
    }
    if (records.isEmpty() || isFull()) {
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
    Note note = notes.get(index);
    Part part = message == null ? null : Part.in(Message.read(message), note.position());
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
