package tessera.group;

import static tessera.group.GroupMessageTarget.ENTRIES;
import static tessera.group.GroupMessageTarget.ROSTER;
import static tessera.group.GroupMessageTarget.VIEW;

import java.util.List;
import java.util.stream.Stream;
import tessera.fuzz.Codec;
import tessera.fuzz.Target;

/** What a group keeps on disk or transfers: every input is read as each kind of record. */
public final class GroupRecordTarget implements Target {
  private final Codec<Entry> entry = Codec.of(Entry::read, Entry::write);
  private final Codec<Snapshot> snapshot = new Codec<>(Snapshot::fromBytes, Snapshot::toBytes);
  private final Codec<Tombstone> tombstone = new Codec<>(Tombstone::fromBytes, Tombstone::toBytes);

  @Override
  public List<byte[]> seeds() {
    return Stream.concat(
            ENTRIES.stream().map(entry::write),
            Stream.of(
                snapshot.write(new Snapshot(new Prefix(3, VIEW, 0, 1, true), 7, new byte[5])),
                tombstone.write(new Tombstone(ROSTER, 4, 5))))
        .toList();
  }

  @Override
  public boolean feed(byte[] input) {
    return Codec.feedAll(input, entry, snapshot, tombstone);
  }
}
