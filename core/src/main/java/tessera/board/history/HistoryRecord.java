package tessera.board.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.EditPart;

/**
 * What the history stores about an applied edit, in addition to the message that the group has
 * logged.
 *
 * @param position that message's position in the group's log
 * @param messageBytes its approximate size, so that a page can be bounded before it is read
 * @param hash the hash of the state after the edit
 * @param part the edit itself, if this replica's log may lack the message. Replicas differ in that
 */
public record HistoryRecord(
    long position, int messageBytes, long view, StateHash hash, @Nullable EditPart part) {
  /** The maximum size of an encoded record without a part. */
  static final int MAX_BYTES = 41;

  /** From disk format 10 on, a batch in the log begins with this, which is no position. */
  private static final long BATCH_MARK = -1;

  /** From disk format 10 on, a record that has its part begins with this. */
  private static final long WITH_PART = -2;

  public HistoryRecord(long position, int messageBytes, long view, StateHash hash) {
    this(position, messageBytes, view, hash, null);
  }

  /** Returns a batch as it is written to the log. */
  static byte[] marked(byte[] batch) {
    var out = new Encoder().number(BATCH_MARK);
    out.raw(batch, 0, batch.length);
    return out.toBytes();
  }

  static boolean isMarked(byte[] batch) {
    return batch.length > 0 && new Decoder(batch).number() == BATCH_MARK;
  }

  /** Returns the records of a batch, without any mark. */
  private static byte[] unmarked(byte[] batch) {
    var in = new Decoder(batch);
    return in.remaining() > 0 && in.number() == BATCH_MARK
        ? Arrays.copyOfRange(batch, batch.length - in.remaining(), batch.length)
        : batch;
  }

  /** Decodes a batch of records. */
  static List<HistoryRecord> readAll(byte[] batch) {
    var records = new ArrayList<HistoryRecord>();
    for (var in = new Decoder(unmarked(batch)); in.remaining() > 0; ) {
      long first = in.number();
      EditPart part = first == WITH_PART ? EditPart.read(in) : null;
      records.add(
          new HistoryRecord(
              part == null ? first : in.number(),
              in.int31(),
              in.number(),
              new StateHash(in.fixed64(), in.fixed64()),
              part));
    }
    return records;
  }

  /** Returns what all replicas have in common of a batch, without any mark. */
  static byte[] withoutParts(byte[] batch) {
    var out = new Encoder(batch.length);
    readAll(batch).forEach(record -> record.writeWithoutPart(out));
    return out.toBytes();
  }

  void write(Encoder out) {
    if (part != null) {
      part.write(out.number(WITH_PART));
    }
    writeWithoutPart(out);
  }

  private void writeWithoutPart(Encoder out) {
    out.number(position).number(messageBytes).number(view).fixed64(hash.high()).fixed64(hash.low());
  }

  public Event.Edit toEvent(String board, long seq, EditPart part) {
    EditId id = part.id();
    return new Event.Edit(
        board, seq, hash, view, id.subject(), id.client(), id.n(), part.opsJson(), part.with());
  }
}
