package tessera.backup;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import tessera.api.HistoryItem;

/** Encodes a page of {@link HistoryItem}s as a record: the bytes that a restore sends, deflated. */
public final class HistoryRecords {
  /** More than the largest page, which may end with the largest base. */
  private static final int MAX_BYTES = 32 << 20;

  private HistoryRecords() {}

  public static byte[] of(List<HistoryItem> items) {
    var record = new ByteArrayOutputStream();
    try (var out =
        new DataOutputStream(new BufferedOutputStream(new DeflaterOutputStream(record)))) {
      for (HistoryItem item : items) {
        byte[] bytes = item.toBytes();
        out.writeInt(bytes.length);
        out.write(bytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return record.toByteArray();
  }

  static List<HistoryItem> itemsIn(byte[] record, String board) {
    var items = new ArrayList<HistoryItem>();
    for (var rest = ByteBuffer.wrap(bytesIn(record)); rest.hasRemaining(); ) {
      int length = rest.remaining() < Integer.BYTES ? -1 : rest.getInt();
      if (length < 0 || length > rest.remaining()) {
        throw damaged();
      }
      byte[] bytes = new byte[length];
      rest.get(bytes);
      items.add(HistoryItem.fromBytes(board, bytes));
    }
    return items;
  }

  static byte[] bytesIn(byte[] record) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(record))) {
      return in.readNBytes(MAX_BYTES);
    } catch (IOException e) {
      throw damaged();
    }
  }

  private static BackupException damaged() {
    return new BackupException("a page of history is damaged; restore --without-history");
  }
}
