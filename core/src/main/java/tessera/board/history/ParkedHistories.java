package tessera.board.history;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.archive.ArchiveStream;
import tessera.archive.Ranges;
import tessera.archive.Retention;
import tessera.group.api.GroupId;

/**
 * The histories of replicas that have been erased, but whose server is expected back on the roster.
 * The next replica takes its history over, and copies only the edits that it has missed.
 *
 * <p>Nothing more is stored for that. A parked stream lacks all edits after the last trusted one,
 * just as one does whose replica is about to log a peer's snapshot.
 */
public final class ParkedHistories {
  private static final ArchiveStream.Owner NO_REPLICA =
      new ArchiveStream.Owner() {
        @Override
        public Retention retention() {
          return Retention.UNKNOWN;
        }

        @Override
        public void onMissingChanged() {}
      };

  private final Map<GroupId, ArchiveStream> streams = new LinkedHashMap<>();
  private Predicate<GroupId> isExpectedBack = group -> false;

  /** Sets what says whether this server has left a group, and may return to it. */
  public void useExpectation(Predicate<GroupId> isExpectedBack) {
    this.isExpectedBack = isExpectedBack;
  }

  /** Erases the histories that are no longer needed. */
  public void review() {
    List.copyOf(streams.keySet()).forEach(this::review);
  }

  private void review(GroupId group) {
    ArchiveStream stream = streams.get(group);
    if (stream != null && !isExpectedBack(group)) {
      streams.remove(group);
      stream.erase();
    }
  }

  public int size() {
    return streams.size();
  }

  boolean isExpectedBack(GroupId group) {
    return isExpectedBack.test(group);
  }

  void add(GroupId group, ArchiveStream stream) {
    stream.setOwner(NO_REPLICA);
    streams.put(group, stream);
  }

  /** Takes a stream that a start has found without a replica, or erases it if it was not parked. */
  void recover(GroupId group, ArchiveStream stream) {
    long trusted = lastTrustedIn(stream);
    if (!stream.missing().contains(EditHistory.OPEN_END)) {
      stream.erase();
    } else {
      add(group, stream);
      stream.endAt(trusted); // Surveys look for no edits until they know the end.
      stream.want(Ranges.of(trusted, EditHistory.OPEN_END));
    }
  }

  @Nullable ArchiveStream take(GroupId group) {
    review(group);
    return streams.remove(group);
  }

  static long lastTrustedIn(ArchiveStream stream) {
    List<Ranges.Range> missing = stream.missing().ranges();
    return stream.missing().contains(EditHistory.OPEN_END)
        ? missing.get(missing.size() - 1).after()
        : 0;
  }
}
