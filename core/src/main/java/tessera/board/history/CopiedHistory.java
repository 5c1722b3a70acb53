package tessera.board.history;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Event;
import tessera.api.EventCodec;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.GroupId;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * The edits that a replica has copied from its peers' histories, because it got their effect in a
 * snapshot. It lacks their messages, so each record is a whole event, at the index of its ordinal.
 * Like the rest of the history, they are kept for as long as the disk has room.
 */
public final class CopiedHistory {
  /** The most that an event takes beside its operations, unless it has unusually long names. */
  private static final int ENVELOPE_BYTES = 128;

  private final Log log;
  private final SeqJumps jumps;
  private final int number;

  CopiedHistory(Log log, GroupId group, SeqJumps jumps) {
    this.jumps = jumps;
    this.log = log;
    // Group numbers are not negative, so no group's own records have this ledger.
    this.number = ~group.number();
  }

  /** Estimates the space that these events take. */
  public static long bytesOf(List<Event.Edit> events) {
    return events.stream().mapToLong(event -> ENVELOPE_BYTES + event.opsJson().length).sum();
  }

  /** Adds later edits, and returns whether the log had room. A gap drops the earlier ones. */
  public boolean add(List<Event.Edit> events) {
    if (!log.hasRoom()) {
      return false;
    }
    Ledger ledger = ledger();
    for (Event.Edit event : events) {
      var out = new Encoder(ENVELOPE_BYTES + event.opsJson().length);
      EventCodec.writeEdit(event, out);
      ledger.append(jumps.ordinalOf(event.seq()), out);
    }
    return true;
  }

  public void erase() {
    if (ledger().lastIndex() > 0) {
      ledger().erase();
    }
  }

  boolean has(long seq) {
    long ordinal = jumps.ordinalOf(seq);
    return ledger().firstIndex() <= ordinal && ordinal <= ledger().lastIndex();
  }

  void read(long after, long count, Consumer<List<Event.Edit>> done) {
    ledger()
        .read(
            jumps.ordinalOf(after + 1),
            HistoryPageReader.MAX_BYTES,
            records ->
                done.accept(
                    records.stream()
                        .limit(Math.min(count, HistoryPageReader.MAX_EDITS))
                        .map(record -> EventCodec.readEdit(new Decoder(record)))
                        .toList()));
  }

  private Ledger ledger() {
    return log.ledger(Log.Namespace.HISTORY, number);
  }
}
