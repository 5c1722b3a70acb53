package tessera.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tessera.archive.Archive;
import tessera.archive.ArchiveSettings;
import tessera.archive.ArchiveStream;
import tessera.archive.Entry;
import tessera.archive.EntryPage;
import tessera.archive.Ranges;
import tessera.archive.Retention;
import tessera.archive.SharedRoom;
import tessera.base.ActiveFormat;
import tessera.base.Build;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.Metrics;
import tessera.group.store.ImageRecovery;
import tessera.sim.world.SimulatedArchive;

/** An archive beside a log on a simulated disk, with owners that know what they have appended. */
final class ArchiveFixture {
  final LogFixture rig;
  final SimulatedArchive folder;
  final List<Owner> owners;
  private final Supplier<SharedRoom> room;
  Archive archive;
  private Metrics metrics;
  boolean allowsMemory;

  ArchiveFixture(long seed, int streams) {
    this(seed, streams, SharedRoom::new);
  }

  ArchiveFixture(long seed, int streams, Supplier<SharedRoom> room) {
    this.room = room;
    rig = new LogFixture(seed, LogSettings.small());
    folder = rig.disk.archive();
    folder.allow(1L << 60); // That is a share of half of the disk.
    owners = IntStream.range(0, streams).mapToObj(Owner::new).toList();
    rig.restart();
    open();
  }

  /** Cuts the power. Each owner goes back to its checkpoint, and replays what came after it. */
  void restart() {
    rig.restart();
    open();
  }

  void restartAndReadImages() {
    rig.restart();
    new ImageRecovery(rig.log, 0).takeBack(rig.log.readImages(Build.named("")), image -> {});
    open();
  }

  private void open() {
    var format = new ActiveFormat(Build.named(""), why -> {});
    format.raiseTo(Formats.DISK.newest());
    rig.log.useFormat(format);
    metrics = new Metrics();
    archive =
        new Archive(
            rig.disk.openArchiveFolder(Runnable::run),
            room.get(),
            ArchiveSettings.small(),
            rig.log,
            rig.clock(),
            rig.random,
            metrics);
    owners.forEach(Owner::recover);
    archive.start();
  }

  /** Runs for long enough that a survey, a scrub and whatever they lead to have happened. */
  void awaitUpkeep() {
    rig.runFor(SECONDS.toNanos(45));
  }

  /** Takes room on the disk, as another program would. */
  void addOtherFile(int bytes) {
    try {
      var file = rig.disk.openArchiveFolder(Runnable::run).create("other");
      file.append(new byte[bytes], bytes);
      file.commit();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long metric(String name) {
    return metrics.value(name);
  }

  @SuppressWarnings("NullAway.Init") // A restart opens the stream.
  final class Owner implements ArchiveStream.Owner {
    private final int number;
    final List<Entry> entries = new ArrayList<>();
    ArchiveStream stream;
    Retention retention = Retention.UNKNOWN;
    private int checkpoint;

    Owner(int number) {
      this.number = number;
    }

    private void recover() {
      stream = archive.open(rig.history(number), this);
      stream.endAt(checkpoint);
      entries.subList(checkpoint, entries.size()).forEach(this::append);
    }

    /** Appends entries that cannot be compressed. The time of each is its ordinal. */
    void append(int count, int bytes) {
      for (int i = 0; i < count; i++) {
        byte[] content = new byte[bytes];
        rig.random.nextBytes(content);
        append(content);
      }
    }

    void append(byte[] content) {
      var entry = new Entry(entries.size() + 1, entries.size() + 1, content);
      entries.add(entry);
      append(entry);
      rig.runFor(MILLISECONDS.toNanos(1));
    }

    private void append(Entry entry) {
      stream.append(
          entry.ordinal(), entry.millis(), new Encoder().raw(entry.bytes(), 0, entry.length()));
    }

    /** Forgets the entries after the checkpoint, so that others get their ordinals. */
    void rewind() {
      entries.subList(checkpoint, entries.size()).clear();
      stream.endAt(checkpoint);
    }

    void checkpoint() {
      assertThat(stream.protect()).isTrue();
      rig.sync();
      checkpoint = entries.size();
    }

    void erase() {
      stream.erase();
      rig.sync();
      entries.clear();
      checkpoint = 0;
    }

    void mend() {
      for (Ranges.Range range : stream.wanted().ranges()) {
        stream.supply(entries.subList((int) range.after(), (int) range.last()));
      }
    }

    /** Reads a page, and checks that it has the right entries. */
    List<Entry> read(long after, int count) {
      var page = new EntryPage(after, after + count, 4 << 10);
      if (allowsMemory) {
        page.allowMemory();
      }
      boolean[] isRead = {false};
      stream.read(page, () -> isRead[0] = true, () -> fail("the disk can be read"));
      rig.runUntil(() -> isRead[0]);
      int index = (int) after;
      for (Entry entry : page.entries()) {
        assertThat(entry.ordinal()).isEqualTo(index + 1).isEqualTo(entry.millis());
        assertThat(entry.content().rest()).isEqualTo(entries.get(index++).bytes());
      }
      return page.entries();
    }

    void assertHoldsAllFrom(long first) {
      assertThat(stream.first()).isEqualTo(first);
      for (long after = first - 1; after < entries.size(); ) {
        List<Entry> page = read(after, 100);
        assertThat(page).as("stream %d after %d", number, after).isNotEmpty();
        after += page.size();
      }
    }

    @Override
    public Retention retention() {
      return retention;
    }

    @Override
    public void onMissingChanged() {}
  }
}
