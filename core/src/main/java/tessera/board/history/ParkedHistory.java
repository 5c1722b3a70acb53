package tessera.board.history;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.EraId;
import tessera.archive.ArchiveStream;
import tessera.archive.Entry;
import tessera.archive.EntryPage;
import tessera.archive.Ranges;
import tessera.archive.Retention;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.BoardRefusals;

/**
 * The history of a replica that has been erased. It lends its edits to the board's members, and a
 * new replica on this lane takes it over.
 *
 * <p>Its stream lacks all edits after the last trusted one, just as one does whose replica is about
 * to log a peer's snapshot. Those are still stored, and are lent as a last resort.
 */
public final class ParkedHistory {
  private static final ArchiveStream.Owner NO_REPLICA =
      new ArchiveStream.Owner() {
        @Override
        public Retention retention() {
          return Retention.UNKNOWN;
        }

        @Override
        public void onMissingChanged() {}
      };

  /**
   * What the replica knew of its history. It is stored as the stream's note.
   *
   * @param stored the ordinals of the edits that the stream may have
   */
  record Label(long origin, EraId era, Ranges stored) {
    /** Such a history lends only what all eras of a board have in common. */
    static Label unknown(ArchiveStream stream) {
      Ranges all = Ranges.of(0, EditHistory.OPEN_END);
      boolean isOpen = stream.missing().contains(EditHistory.OPEN_END);
      return new Label(Origin.NONE, EraId.FIRST, isOpen ? all : all.minus(stream.missing()));
    }

    static Label fromBytes(byte[] bytes) {
      var in = new Decoder(bytes);
      return new Label(in.fixed64(), EraId.read(in), Ranges.read(in));
    }

    byte[] toBytes() {
      var out = new Encoder().fixed64(origin);
      era.write(out);
      stored.write(out);
      return out.toBytes();
    }

    long sharedWith(Command.RecallEdits wish) {
      boolean isNamesake =
          origin != Origin.NONE && wish.origin() != Origin.NONE && origin != wish.origin();
      return isNamesake ? 0 : era.sharedThrough(EraId.parse(wish.era()));
    }
  }

  final ArchiveStream stream;
  final FormerHistories former;

  /** False if the log has lost the replica, and this server has not left the group. */
  final boolean hasLeft;

  private final Label label;

  /** The untrusted edits that a read has not found. No survey looks for those. */
  private Ranges unfound = Ranges.NONE;

  /** The stream must have its label, and end with missing edits. */
  ParkedHistory(ArchiveStream stream, FormerHistories former, boolean hasLeft) {
    this.stream = stream;
    this.former = former;
    this.hasLeft = hasLeft;
    this.label = Label.fromBytes(stream.note());
    stream.setOwner(NO_REPLICA);
  }

  /** Takes a stream that a start has found without a replica. */
  static ParkedHistory recover(ArchiveStream stream, FormerHistories former, boolean hasLeft) {
    long trusted = lastTrustedIn(stream);
    if (!isInherited(stream)) {
      stream.setNote(Label.unknown(stream).toBytes());
    }
    stream.endAt(trusted); // Surveys look for no edits until they know the end.
    stream.want(Ranges.of(trusted, EditHistory.OPEN_END));
    return new ParkedHistory(stream, former, hasLeft);
  }

  /** Whether a replica has taken this stream over, and has not had a state since. */
  static boolean isInherited(ArchiveStream stream) {
    return stream.note().length > 0 && stream.missing().contains(EditHistory.OPEN_END);
  }

  static long lastTrustedIn(ArchiveStream stream) {
    List<Ranges.Range> missing = stream.missing().ranges();
    return stream.missing().contains(EditHistory.OPEN_END)
        ? missing.get(missing.size() - 1).after()
        : 0;
  }

  /** Returns the bounds of the edits that may be here, as a {@link Command.OfferEdits} has them. */
  public List<Long> offered() {
    return inStream().plus(former.spared()).ranges().stream()
        .flatMapToLong(range -> LongStream.of(range.after(), range.last()))
        .boxed()
        .toList();
  }

  private Ranges inStream() {
    return label.stored.minus(stream.goneOrUnfound()).minus(unfound);
  }

  /** Answers with the first edits that are asked for, or says how far it lacks them. */
  void lend(Command.RecallEdits wish, Consumer<Answer> answer) {
    long after = wish.afterOrdinal();
    long count = Math.min(wish.last(), label.sharedWith(wish)) - wish.after();
    Ranges wanted = Ranges.of(after, after + count);
    Ranges found = inStream().plus(former.spared()).within(wanted);
    Runnable failed =
        () -> answer.accept(BoardRefusals.overloaded("that history cannot be read just now"));
    if (found.contains(after + 1)) {
      read(
          after,
          Math.min(found.ranges().get(0).last(), after + HistoryPage.MAX_EDITS),
          entries -> answer.accept(pageOf(entries, wish)),
          failed);
    } else {
      long end = after + wish.last() - wish.after();
      answer.accept(
          new Answer.Lacking(
              found.isEmpty() ? end : found.ranges().get(0).after(), Answer.Lacking.Why.MISSING));
    }
  }

  /** After a read that finds nothing, the next request for those edits is told of the lack. */
  private void read(long after, long last, Consumer<List<Entry>> done, Runnable failed) {
    Consumer<List<Entry>> unlessEmpty =
        entries -> {
          if (entries.isEmpty()) {
            failed.run();
          } else {
            done.accept(entries);
          }
        };
    if (!inStream().contains(after + 1)) {
      former.read(0, Ranges.of(after, last), unlessEmpty, failed);
      return;
    }
    Ranges untrusted =
        inStream().minus(stream.held()).within(Ranges.of(after, EditHistory.OPEN_END));
    long end = inStream().within(Ranges.of(after, last)).ranges().get(0).last();
    var page = new EntryPage(after, end, HistoryPage.MAX_BYTES);
    stream.readStored(
        page,
        () -> {
          if (page.entries().isEmpty() && untrusted.contains(after + 1)) {
            unfound = unfound.plus(new Ranges(untrusted.ranges().subList(0, 1)));
          }
          unlessEmpty.accept(page.entries());
        },
        failed);
  }

  private static Answer pageOf(List<Entry> entries, Command.RecallEdits wish) {
    LongUnaryOperator seqOf = ordinal -> wish.after() + ordinal - wish.afterOrdinal();
    return new Answer.Edits(
        entries.stream()
            .map(it -> ArchivedEdit.toEvent(it, wish.board(), seqOf.applyAsLong(it.ordinal())))
            .toList(),
        ArchivedEdit.basesOf(entries, seqOf),
        Answer.Edits.END);
  }

  void erase() {
    former.release();
    stream.erase();
  }
}
