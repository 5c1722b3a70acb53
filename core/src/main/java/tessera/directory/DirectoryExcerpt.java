package tessera.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.group.api.GroupId;

/**
 * A subset of the directory's entries at one {@code seq}, for a server that does not keep the whole
 * directory. The first excerpt of a stream replaces the server's copy, and each later one (a
 * sequel) updates it.
 *
 * <p>An excerpt carries entries instead of edits, because an edit can be applied only to a whole
 * copy.
 *
 * @param apps every app that any board in the cluster was created with
 */
record DirectoryExcerpt(
    Directory.Header header,
    List<String> apps,
    List<FleetPosition> seats,
    List<Orphan> orphans,
    List<BoardEntry> boards) {

  // An excerpt is sent as a snapshot event with one of these board names.
  static final String FIRST = ".excerpt";
  private static final String SEQUEL = ".sequel";

  /**
   * A group that was deleted or abandoned. It is listed explicitly, because absence from an excerpt
   * proves nothing.
   *
   * @param isWrittenOff null in excerpts from before disk format 10
   * @param sealedEra see {@link DeletedBoard}
   */
  record Orphan(
      GroupId group,
      boolean wasDeleted,
      @Nullable Boolean isWrittenOff,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer sealedEra) {
    Orphan(GroupId group, boolean wasDeleted) {
      this(group, wasDeleted, false, null);
    }

    boolean mayReturn() {
      return Boolean.TRUE.equals(isWrittenOff);
    }
  }

  static boolean isFirst(Event event) {
    return event.board().equals(FIRST);
  }

  static boolean isSequel(Event event) {
    return event.board().equals(SEQUEL);
  }

  static DirectoryExcerpt of(Event.Snapshot event) {
    return DirectoryJson.read(event.stateJson(), DirectoryExcerpt.class);
  }

  Event.Snapshot toEvent(boolean isFirst, long seq) {
    return new Event.Snapshot(
        isFirst ? FIRST : SEQUEL, seq, StateHash.ZERO, 0, DirectoryJson.write(this), List.of());
  }

  void addTo(Directory copy) {
    copy.adopt(header, apps);
    seats.forEach(copy::put);
    orphans.forEach(copy::addOrphan);
    boards.forEach(copy::put);
  }
}
