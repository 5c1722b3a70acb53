package tessera.board.history;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tessera.api.Event;
import tessera.api.EventCodec;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.SeqJumps;
import tessera.group.api.Group;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * The edits that a replica has copied from its peers' histories, because it got their effect in a
 * snapshot. It lacks their messages, so each record is a whole event, at the index of its ordinal.
 * Like the rest of the history, they are kept for as long as the disk has room.
 *
 * <p>While the copy is unfinished, the ledger's state is the ordinal up to which edits are wanted,
 * and the group lets no server leave that could still supply them.
 */
public final class CopiedHistory {
  /** Is wanted until the snapshot that is being installed has been read. */
  static final long ALL = Long.MAX_VALUE;

  /** The most that an event takes beside its operations, unless it has unusually long names. */
  private static final int ENVELOPE_BYTES = 128;

  private final Log log;
  private final Group group;
  private final SeqJumps jumps;
  private long wanted;

  CopiedHistory(Log log, Group group, SeqJumps jumps) {
    this.jumps = jumps;
    this.log = log;
    this.group = group;
    byte[] state = ledger().state();
    if (state != null || ledger().wasDamaged()) {
      setWanted(state == null ? ALL : new Decoder(state).number());
    }
  }

  public boolean isUnfinished() {
    return wanted > 0;
  }

  /** Returns the ordinal of the last edit that is to be copied, or 0. */
  public long wanted() {
    return wanted;
  }

  /** Returns the ordinal of the last edit that has been copied, or 0. */
  public long last() {
    return ledger().lastIndex();
  }

  void want(long ordinal) {
    if (ordinal != wanted) {
      ledger().putState(new Encoder().number(ordinal).toBytes());
      setWanted(ordinal);
    }
  }

  /**
   * Sets the end of a copy whose snapshot was lost to a crash or to damage. Otherwise the copy
   * would chase a busy board's new edits for ever.
   */
  public void endAtUnlessKnown(long ordinal) {
    if (wanted == ALL) {
      want(ordinal);
    }
  }

  public void onFinished() {
    want(0);
  }

  private void setWanted(long ordinal) {
    wanted = ordinal;
    group.holdLeavers(isUnfinished());
  }

  /**
   * Adds later edits, and returns whether the log had room for any. It leaves out those that would
   * eat into the log's reserve. A gap drops the earlier ones.
   */
  public boolean add(List<Event.Edit> events) {
    if (!log.hasRoom()) {
      return false;
    }
    Ledger ledger = ledger();
    for (Event.Edit event : events) {
      var out = new Encoder(ENVELOPE_BYTES + event.opsJson().length);
      EventCodec.writeEdit(event, out);
      ledger.append(jumps.ordinalOf(event.seq()), out);
      if (!log.hasRoom()) {
        break;
      }
    }
    return true;
  }

  /** Runs the action once all that was added is on disk. */
  public void afterSync(Runnable action) {
    log.afterSync(action);
  }

  public void erase() {
    if (last() > 0 || ledger().state() != null || ledger().wasDamaged()) {
      ledger().erase();
      setWanted(0);
    }
  }

  boolean has(long seq) {
    long ordinal = jumps.ordinalOf(seq);
    return ledger().firstIndex() <= ordinal && ordinal <= ledger().lastIndex();
  }

  /** An accepted loss may have renumbered an edit since it was copied. */
  void read(long after, long count, Consumer<List<Event.Edit>> done) {
    ledger()
        .read(
            jumps.ordinalOf(after + 1),
            HistoryPageReader.MAX_BYTES,
            records ->
                done.accept(
                    IntStream.range(0, records.size())
                        .limit(Math.min(count, HistoryPageReader.MAX_EDITS))
                        .mapToObj(
                            i -> EventCodec.readEdit(new Decoder(records.get(i))).at(after + 1 + i))
                        .toList()));
  }

  private Ledger ledger() {
    // Group numbers are not negative, so no group's own records have this ledger.
    return log.ledger(Log.Namespace.HISTORY, ~group.id().number());
  }
}
