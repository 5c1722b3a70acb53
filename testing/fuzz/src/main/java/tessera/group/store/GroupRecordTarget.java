package tessera.group.store;

import static tessera.group.message.GroupMessageTarget.ENTRIES;
import static tessera.group.message.GroupMessageTarget.ROSTER;
import static tessera.group.message.GroupMessageTarget.VIEW;

import java.util.List;
import java.util.stream.Stream;
import tessera.fuzz.Codec;
import tessera.fuzz.Target;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.LogEntry;
import tessera.group.message.PrefixSummary;

/** Fuzzes what a group stores or transfers. Every input is decoded as each kind of record. */
public final class GroupRecordTarget implements Target {
  private final Codec<LogEntry> entry = Codec.of(LogEntry::read, LogEntry::write);
  private final Codec<GroupSnapshot> snapshot =
      new Codec<>(GroupSnapshot::fromBytes, GroupSnapshot::toBytes);
  private final Codec<Tombstone> tombstone = new Codec<>(Tombstone::fromBytes, Tombstone::toBytes);

  @Override
  public List<byte[]> seeds() {
    return Stream.concat(
            ENTRIES.stream().map(entry::write),
            Stream.of(
                snapshot.write(
                    new GroupSnapshot(new PrefixSummary(3, VIEW, 0, 1, true), 7, new byte[5])),
                tombstone.write(new Tombstone(ROSTER, 4, 5))))
        .toList();
  }

  @Override
  public boolean feed(byte[] input) {
    return Codec.feedAll(input, entry, snapshot, tombstone);
  }
}
