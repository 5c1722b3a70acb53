package tessera.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.State;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.fuzz.Codec;
import tessera.fuzz.Pieces;
import tessera.fuzz.Target;
import tessera.group.GroupId;
import tessera.group.Roster;

/** The directory's JSON: a snapshot, an excerpt or a change, as the input's tag says. */
public final class DirectoryTarget implements Target {
  private static final byte SNAPSHOT = 's';
  private static final byte EXCERPT = 'x';
  private static final byte CHANGE = 'c';

  private final App app = new DirectoryApp();
  private final Codec<State> snapshots = new Codec<>(app::restore, State::toJson);
  private final Codec<Excerpt> excerpts =
      new Codec<>(json -> Json.read(json, Excerpt.class), Json::write);
  private final Codec<Change> changes = new Codec<>(Change::fromJson, Change::toJson);

  @Override
  public List<byte[]> seeds() {
    var state = new Directory();
    var seeds = new ArrayList<byte[]>();
    for (Change change : fleetHistory()) {
      state.apply(change.toJson(), seeds.size());
      seeds.add(Pieces.tagged(CHANGE, change.toJson()));
      seeds.add(Pieces.tagged(SNAPSHOT, state.toJson()));
    }
    var excerpt =
        new Excerpt(
            new Directory.Header(7, 3, null),
            List.of("json"),
            List.copyOf(state.seats()),
            List.of(new Excerpt.Orphan(new GroupId(2), true)),
            List.copyOf(state.boards()));
    seeds.add(Pieces.tagged(EXCERPT, excerpts.write(excerpt)));
    return seeds;
  }

  @Override
  public boolean feed(byte[] input) {
    try {
      byte[] json = Pieces.untagged(input);
      return switch (Pieces.tagOf(input)) {
        case SNAPSHOT -> snapshots.feed(json);
        case EXCERPT -> excerpts.feed(json);
        default -> changes.feed(json);
      };
    } catch (BadInputException e) {
      return false;
    }
  }

  private static List<Change> fleetHistory() {
    List<ServerId> ids = Stream.of("a", "b", "c", "d").map(ServerId::new).toList();
    List<ServerId> none = List.of();
    var roster = new Roster(ids.subList(0, 3));
    var group = new GroupId(2);
    var changes = new ArrayList<Change>(List.of(new Change.FoundCluster(7, roster)));
    for (ServerId id : ids) {
      var entry = new ServerEntry(new Member(id, 1), new Address("h", 1), id.name());
      changes.add(new Change.Register(entry, 0));
    }
    var settings = new BoardSettings("json", 3, "", roster.servers(), "");
    changes.addAll(
        List.of(
            new Change.CreateBoard("n", settings, "{}", none),
            new Change.Refound("n", new GroupId(1), none),
            new Change.MarkFounded("n", group),
            new Change.Resize(DirectoryApp.NAME, 4, none),
            new Change.Report(
                List.of(new Change.Report.Installed(DirectoryApp.GROUP, roster.with(ids.get(3))))),
            new Change.Testify(new Member(ids.get(0), 1), true),
            new Change.Review(List.of(group), new Mandate(ids.subList(0, 1), true)),
            new Change.Delete("n", none),
            new Change.Forget(group),
            new Change.Assign(ids.get(3), Seat.Duty.DRAINED, none)));
    return changes;
  }
}
