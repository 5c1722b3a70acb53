package tessera.board.history;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import tessera.api.Event;
import tessera.archive.ArchiveStream;
import tessera.archive.Entry;
import tessera.archive.EntryPage;
import tessera.archive.Ranges;
import tessera.archive.Retention;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.history.HistoryPage.Outcome;
import tessera.board.machine.SeqJumps;
import tessera.group.api.SetAsideCopy;
import tessera.log.SharedHistory;

/**
 * The archived edits of a superseded replica, up to its last checkpoint. Its log has the later
 * ones. They may exist nowhere else, so those of a replica that was set aside never expire.
 */
public final class KeptHistory {
  static final ArchiveStream.Owner NO_OWNER =
      new ArchiveStream.Owner() {
        @Override
        public Retention retention() {
          return Retention.FOR_EVER;
        }

        @Override
        public void onMissingChanged() {}
      };

  private static final int EXPORT_BYTES = 192 << 10;

  private final ArchiveStream stream;

  /** They have the edits that the replica had yet to copy from them. */
  private final FormerHistories former;

  private final boolean isSetAside;
  private boolean isReading;

  KeptHistory(ArchiveStream stream, FormerHistories former, boolean isSetAside) {
    this.stream = stream;
    this.former = former;
    this.isSetAside = isSetAside;
  }

  /** Returns the number of the ledger that a set-aside copy's history has, if it has any. */
  public static int ledgerNumberOf(SetAsideCopy copy) {
    return SharedHistory.ledgerOfCopy(copy.number());
  }

  /** Returns the {@code seq} after which all edits up to the checkpoint are here. */
  public long after(SeqJumps jumps, long checkpointSeq) {
    long last = jumps.ordinalOf(checkpointSeq);
    if (isSetAside && !stream.isBlank()) {
      stream.endAt(last);
    }
    long after = stream.held().plus(inFormer()).runEndingAt(last);
    return after == last ? checkpointSeq : jumps.seqOf(after);
  }

  private Ranges inFormer() {
    return former.spared().within(stream.absent());
  }

  private void read(
      long after, long last, int maxBytes, Consumer<List<Entry>> done, Runnable failed) {
    var page = new EntryPage(after, last, maxBytes);
    if (inFormer().contains(after + 1)) {
      former.read(
          0,
          Ranges.of(after, last),
          entries -> {
            entries.forEach(page::offer);
            done.accept(page.entries());
          },
          failed);
    } else {
      stream.read(page, () -> done.accept(page.entries()), failed);
    }
  }

  /** Reads edits that follow {@code afterSeq}, up to the checkpoint, for one caller at a time. */
  public void read(
      String name,
      SeqJumps jumps,
      long afterSeq,
      long checkpointSeq,
      int limit,
      Consumer<HistoryPage> done) {
    if (isReading) {
      done.accept(HistoryPage.empty(Outcome.UNREADABLE));
      return;
    }
    isReading = true;
    Consumer<HistoryPage> finish =
        result -> {
          isReading = false;
          done.accept(result);
        };
    long after = jumps.ordinalOf(jumps.lastSeqUpTo(afterSeq));
    long end =
        Math.min(jumps.ordinalOf(checkpointSeq), after + Math.min(limit, HistoryPage.MAX_EDITS));
    read(
        after,
        end,
        HistoryPage.MAX_BYTES,
        entries -> {
          List<Event.Edit> events =
              entries.stream()
                  .map(entry -> ArchivedEdit.toEvent(entry, name, jumps.seqOf(entry.ordinal())))
                  .toList();
          Outcome outcome = events.isEmpty() ? Outcome.GONE : Outcome.FOUND;
          finish.accept(
              new HistoryPage(events, ArchivedEdit.basesOf(entries, jumps::seqOf), outcome, null));
        },
        () -> finish.accept(HistoryPage.empty(Outcome.UNREADABLE)));
  }

  /** Returns false from a start until it is known which edits are here. */
  public boolean isChecked() {
    return stream.isChecked() && former.areAll(ArchiveStream::isChecked);
  }

  /** Returns whether more edits may be in a file that cannot be read just now. */
  public boolean mayHaveUnread() {
    return stream.mayHaveUnread() || !former.areAll(it -> !it.mayHaveUnread());
  }

  /**
   * Reads some edits after an ordinal as they are stored, for another server to {@link #take}.
   *
   * @param done gets them with the last one's ordinal
   */
  public void export(long after, long last, ObjLongConsumer<byte[]> done, Runnable failed) {
    read(
        after,
        last,
        EXPORT_BYTES,
        entries -> {
          var out = new Encoder();
          for (Entry entry : entries) {
            out.number(entry.ordinal()).fixed64(entry.millis()).bytes(entry.content().rest());
          }
          if (!entries.isEmpty()) {
            done.accept(out.toBytes(), after + entries.size());
          } else {
            failed.run();
          }
        },
        failed);
  }

  /** Appends what {@link #export} has given, to the history of a copy that is arriving. */
  public void take(byte[] exported, SetAsideCopy copy) {
    for (var in = new Decoder(exported); in.remaining() > 0; ) {
      long ordinal = in.number();
      long millis = in.fixed64();
      byte[] content = in.bytes();
      if (stream.isBlank()) {
        stream.raiseFloor(ordinal - 1);
        stream.setLineage(copy.wallMillis());
      }
      stream.append(ordinal, millis, new Encoder().raw(content, 0, content.length));
    }
  }

  /** Drops the edits, unless they still belong to a replica. */
  public void release() {
    if (isSetAside) {
      stream.erase();
      former.release();
    }
  }
}
