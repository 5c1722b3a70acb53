package tessera.group.message;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * One message that carries the membership messages of many groups from one server to another. After
 * a failure, thousands of groups send nearly identical messages about the same few servers. Each
 * distinct message and server is therefore written in full only once, and most of a group's
 * messages then take two bytes.
 *
 * @param items the messages; those of each group are in the order in which they were sent
 */
public record MembershipBatch(List<Item> items) {
  public record Item(int group, GroupMessage message) {}

  /**
   * Encodes the batch. Items are sorted by group so that the group numbers can be delta-encoded.
   */
  public void write(Encoder out) {
    var sorted = new ArrayList<>(items);
    sorted.sort(Comparator.comparingInt(Item::group));
    out.number(sorted.size());
    var tables = new MemberStatus.InternTables();
    var common = new InternTable<GroupMessage>();
    int group = 0;
    for (Item item : sorted) {
      GroupMessage message = item.message();
      long distance = Integer.toUnsignedLong(item.group() - group);
      group = item.group();
      if (isCommon(message)) {
        common.write(message, out.number(distance << 1 | 1), GroupMessage::write);
      } else {
        message.write(out.number(distance << 1), tables);
      }
    }
  }

  public byte[] toBytes() {
    var out = new Encoder();
    write(out);
    return out.toBytes();
  }

  public static MembershipBatch read(Decoder in) {
    var tables = new MemberStatus.InternTables();
    var common = new InternTable<GroupMessage>();
    var items = new ArrayList<Item>();
    int group = 0;
    for (int left = in.int31(); left > 0; left--) {
      long head = in.number();
      group += (int) (head >>> 1);
      items.add(
          new Item(
              group,
              (head & 1) != 0
                  ? common.read(in, literal -> GroupMessage.read(literal, tables))
                  : GroupMessage.read(in, tables)));
    }
    return new MembershipBatch(items);
  }

  /**
   * Returns whether the message is worth interning. The excluded types contain a position, so they
   * are rarely equal in two groups.
   */
  private static boolean isCommon(GroupMessage message) {
    return !(message instanceof MemberStatus || message instanceof ViewChangeMessage.Report);
  }
}
