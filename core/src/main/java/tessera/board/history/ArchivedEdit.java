package tessera.board.history;

import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.EventCodec;
import tessera.app.StateHash;
import tessera.archive.Entry;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.EditPart;

/**
 * Encodes an applied edit as an entry of the archive. The entry has neither the board's name nor
 * the edit's {@code seq}, because an accepted loss can change both. Its layout suits {@link
 * tessera.archive.Columns}. An entry with a {@link Base} has that between its hash and its head.
 */
public final class ArchivedEdit {
  /** The most that an entry takes beside its operations, unless it has unusually long names. */
  private static final int ENVELOPE_BYTES = 128;

  private static final int HASH_BYTES = 2 * Long.BYTES;

  /** Stands in the place of the head's length, which is never 0. */
  private static final int HAS_BASE = 0;

  private ArchivedEdit() {}

  static Encoder write(StateHash hash, long view, EditPart part, Encoder out) {
    return writeAfterHash(view, part, out.fixed64(hash.high()).fixed64(hash.low()));
  }

  static Encoder write(StateHash hash, long view, EditPart part, byte[] base) {
    var out = new Encoder(ENVELOPE_BYTES + part.opsJson().length + base.length);
    out.fixed64(hash.high()).fixed64(hash.low()).number(HAS_BASE).bytes(base);
    return writeAfterHash(view, part, out);
  }

  private static Encoder writeAfterHash(long view, EditPart part, Encoder out) {
    int head = out.size();
    part.id().write(out.number(0).number(view));
    out.number(part.with().size());
    for (int i = 0; i < part.with().size(); i++) {
      out.string(part.with().get(i));
    }
    out.buffer()[head] = (byte) Math.min(out.size() - head, Byte.MAX_VALUE);
    return out.raw(part.opsJson(), 0, part.opsJson().length);
  }

  public static Entry toEntry(long ordinal, long millis, StateHash hash, long view, EditPart part) {
    Encoder out = write(hash, view, part, new Encoder(ENVELOPE_BYTES + part.opsJson().length));
    return new Entry(ordinal, millis, out.buffer(), 0, out.size());
  }

  public static Entry toEntry(long ordinal, Event.Edit edit, byte @Nullable [] base) {
    if (base == null) {
      return toEntry(ordinal, edit.timeMillis(), edit.hash(), edit.storedView(), partOf(edit));
    }
    Encoder out = write(edit.hash(), edit.storedView(), partOf(edit), base);
    return new Entry(ordinal, edit.timeMillis(), out.buffer(), 0, out.size());
  }

  static StateHash hashOf(Entry entry) {
    return EventCodec.readHash(entry.content());
  }

  static boolean hasBase(Entry entry) {
    return entry.length() > HASH_BYTES && entry.bytes()[entry.offset() + HASH_BYTES] == HAS_BASE;
  }

  /** Returns the base of an entry that {@link #hasBase}. */
  static byte[] baseOf(Entry entry) {
    int skipped = HASH_BYTES + 1;
    return new Decoder(entry.bytes(), entry.offset() + skipped, entry.length() - skipped).bytes();
  }

  /** Returns the bases among these entries, by the {@code seq}s of their ordinals. */
  static Map<Long, byte[]> basesOf(List<Entry> entries, LongUnaryOperator seqOf) {
    return entries.stream()
        .filter(ArchivedEdit::hasBase)
        .collect(Collectors.toMap(it -> seqOf.applyAsLong(it.ordinal()), ArchivedEdit::baseOf));
  }

  static EditPart partOf(Event.Edit edit) {
    var id = new EditId(edit.subject(), edit.client(), edit.n());
    return new EditPart(id, edit.opsJson(), edit.with(), 0);
  }

  static Event.Edit toEvent(Entry entry, String board, long seq) {
    return read(entry.content(), board, seq, entry.millis());
  }

  static Event.Edit read(Decoder in, String board, long seq, long timeMillis) {
    var hash = new StateHash(in.fixed64(), in.fixed64());
    if (in.number() == HAS_BASE) {
      in.skipBytes();
      in.number(); // The head's length.
    }
    long view = in.number();
    EditId id = EditId.read(in);
    List<String> with = in.list(Decoder::string);
    var part = new EditPart(id, in.rest(), with, 0);
    return part.toEvent(board, seq, hash, view, timeMillis);
  }
}
