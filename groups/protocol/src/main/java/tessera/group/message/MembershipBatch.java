package tessera.group.message;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * One message in which a server speaks for many groups. After a failure thousands of them say the
 * same few things about the same few servers, so each thing and each server is spelled out once,
 * and most of a group's messages then take two bytes.
 *
 * @param items each group's are in the order in which they were said
 */
public record MembershipBatch(List<Item> items) {
  public record Item(int group, GroupMessage message) {}

  /** Items go in the order of their groups, so that each needs only its distance from the last. */
  public byte[] toBytes() {
    var sorted = new ArrayList<>(items);
    sorted.sort(Comparator.comparingInt(Item::group));
    var out = new Encoder(16 * sorted.size()).number(sorted.size());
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
                  ? common.read(in, spelled -> GroupMessage.read(spelled, tables))
                  : GroupMessage.read(in, tables)));
    }
    return new MembershipBatch(items);
  }

  /** The others hold a position, and so are hardly ever the same for two groups. */
  private static boolean isCommon(GroupMessage message) {
    return !(message instanceof MemberStatus || message instanceof ViewChangeMessage.Report);
  }
}
