package tessera.board.history;

import static tessera.board.history.EditHistory.RECORDS_PER_BATCH;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.EditPart;
import tessera.group.api.Group;
import tessera.log.Ledger;

/**
 * Reads one page of the history: first the records, batch by batch, and then their messages, many
 * at a time.
 */
public final class HistoryPageReader {
  public static final int MAX_EDITS = 4_096;

  /** A page ends with the edit that brings it to this size. */
  public static final int MAX_BYTES = 1 << 20;

  public static final int MAX_READS_IN_FLIGHT = 64;

  /** The batch that was open when the read began. */
  record Batch(long index, byte[] records) {}

  private final Group group;
  private final Ledger ledger;
  private final Batch open;
  private final String board;
  private final long after;
  private final long recordsBefore;
  private final int wanted;
  private final Consumer<List<Event.Edit>> done;

  private final List<HistoryRecord> records = new ArrayList<>();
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
      long skipped,
      long count,
      Consumer<List<Event.Edit>> done) {
    this.group = group;
    this.ledger = ledger;
    this.open = open;
    this.board = board;
    this.after = after;
    this.recordsBefore = after - skipped;
    this.wanted = (int) Math.min(count, MAX_EDITS);
    this.done = done;
  }

  void read() {
    long index = (recordsBefore + records.size()) / RECORDS_PER_BATCH + 1;
    if (index == open.index()) {
      take(open.records());
      readMessages();
    } else {
      ledger.read(index, (wanted - records.size()) * HistoryRecord.MAX_BYTES, this::onBatches);
    }
  }

  private void take(byte[] batch) {
    List<HistoryRecord> all = HistoryRecord.readAll(batch);
    for (int i = (int) ((recordsBefore + records.size()) % RECORDS_PER_BATCH);
        i < all.size() && !isFull();
        i++) {
      records.add(all.get(i));
      bytes += all.get(i).messageBytes();
    }
  }

  private void onBatches(List<byte[]> batches) {
    batches.forEach(this::take);
    if (batches.isEmpty() || isFull()) {
      readMessages();
    } else {
      read();
    }
  }

  private boolean isFull() {
    return records.size() == wanted || bytes >= MAX_BYTES;
  }

  private void readMessages() {
    while (!hasHole && events.size() < records.size() && inFlight < MAX_READS_IN_FLIGHT) {
      int index = events.size();
      HistoryRecord record = records.get(index);
      EditPart part = record.part();
      if (part != null) {
        events.add(record.toEvent(board, after + 1 + index, part));
      } else {
        events.add(null);
        inFlight++;
        group.readMessage(record.position(), message -> onMessage(index, message));
      }
    }
    if (inFlight == 0) {
      done.accept(eventsBeforeAnyHole());
    }
  }

  private void onMessage(int index, byte @Nullable [] message) {
    inFlight--;
    HistoryRecord record = records.get(index);
    EditPart part =
        message == null
            ? null
            : EditPart.in(BoardMessage.read(message).withoutCarriedSteps(), record.position());
    if (part != null) {
      events.set(index, record.toEvent(board, after + 1 + index, part));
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
