package tessera.directory;

import java.util.List;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.group.api.GroupId;

/**
 * Entries of the directory for a server that does not keep it whole, as they stood at one {@code
 * seq}. The first of a feed replaces what the server had, and each sequel is added to it.
 *
 * <p>It carries entries and not edits, since an edit can be applied only to the whole.
 *
 * @param apps every app that a board anywhere was made with
 */
record DirectoryExcerpt(
    Directory.Header header,
    List<String> apps,
    List<FleetPosition> seats,
    List<Orphan> orphans,
    List<BoardEntry> boards) {

  // A feed's events are snapshots of a board of one of these names.
  private static final String FIRST = ".excerpt";
  private static final String SEQUEL = ".sequel";

  /** A group that was deleted, or else given up. An excerpt's silence proves neither. */
  record Orphan(GroupId group, boolean wasDeleted) {}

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
    orphans.forEach(copy::disown);
    boards.forEach(copy::put);
  }
}
