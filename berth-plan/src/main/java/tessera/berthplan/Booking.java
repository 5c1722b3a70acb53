package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * A {@link Call} as a plan keeps it. A server holds millions, so its three strings share one array,
 * and it points to its equipment instead of repeating the names.
 */
final class Booking {
  /** The id, the vessel and the note, in UTF-8. */
  private final byte[] text;

  private final short vesselOffset;
  private final short noteOffset;

  /** The berth, then the cranes. */
  private final Resource[] resources;

  private final long start;
  private final long end;
  private final long version;

  Booking(Call call, Equipment berths, Equipment cranes) {
    byte[] id = call.id().getBytes(UTF_8);
    byte[] vessel = call.vessel().getBytes(UTF_8);
    byte[] note = call.note().getBytes(UTF_8);
    vesselOffset = (short) id.length;
    noteOffset = (short) (id.length + vessel.length);
    text = ByteBuffer.allocate(noteOffset + note.length).put(id).put(vessel).put(note).array();
    resources = new Resource[1 + call.cranes().size()];
    resources[0] = berths.get(call.berth());
    for (int i = 1; i < resources.length; i++) {
      resources[i] = cranes.get(call.cranes().get(i - 1));
    }
    start = call.start();
    end = call.end();
    version = call.version();
  }

  String id() {
    return new String(text, 0, vesselOffset, UTF_8);
  }

  int compareId(byte[] id) {
    return Arrays.compareUnsigned(text, 0, vesselOffset, id, 0, id.length);
  }

  long start() {
    return start;
  }

  long end() {
    return end;
  }

  List<Resource> resources() {
    return Arrays.asList(resources);
  }

  Call toCall() {
    String[] cranes = new String[resources.length - 1];
    Arrays.setAll(cranes, i -> resources[i + 1].name());
    return new Call(
        id(),
        new String(text, vesselOffset, noteOffset - vesselOffset, UTF_8),
        resources[0].name(),
        Arrays.asList(cranes),
        start,
        end,
        new String(text, noteOffset, text.length - noteOffset, UTF_8),
        version);
  }
}
