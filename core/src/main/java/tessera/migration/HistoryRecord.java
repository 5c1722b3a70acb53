package tessera.migration;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.board.machine.EditPart;

/**
 * What a {@link LoggedHistory} has of an applied edit, beside the message in the group's log.
 *
 * @param position that message's position, or 0 if there was no such edit
 * @param messageBytes its approximate size
 * @param hash the hash of the state after the edit
 * @param part the edit itself, if the log may lack the message
 */
public record HistoryRecord(
    long position, int messageBytes, long view, StateHash hash, @Nullable EditPart part) {
  /** In disk format 10, a batch in the log begins with this, which is no position. */
  private static final long BATCH_MARK = -1;

  /** In disk format 10, a record that has its part begins with this. */
  private static final long WITH_PART = -2;

  /** Decodes a batch of records. */
  public static List<HistoryRecord> readAll(byte[] batch) {
    var records = new ArrayList<HistoryRecord>();
    for (var in = new Decoder(batch); in.remaining() > 0; ) {
      long first = in.number();
      if (first != BATCH_MARK) {
        EditPart part = first == WITH_PART ? EditPart.read(in) : null;
        records.add(
            new HistoryRecord(
                part == null ? first : in.number(),
                in.int31(),
                in.number(),
                new StateHash(in.fixed64(), in.fixed64()),
                part));
      }
    }
    return records;
  }
}
