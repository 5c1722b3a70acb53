package tessera.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tessera.api.Standing;
import tessera.api.Succession;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.State;
import tessera.base.Address;
import tessera.base.Build;
import tessera.base.ClusterId;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.fuzz.Codec;
import tessera.fuzz.InputSplitter;
import tessera.fuzz.Target;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/** Fuzzes the directory's JSON. The input's tag selects a snapshot, an excerpt or a change. */
public final class DirectoryTarget implements Target {
  private static final byte SNAPSHOT = 's';
  private static final byte EXCERPT = 'x';
  private static final byte CHANGE = 'c';

  private final App app = new DirectoryApp();
  private final Codec<State> snapshots = new Codec<>(app::restore, State::toJson);
  private final Codec<DirectoryExcerpt> excerpts =
      new Codec<>(json -> DirectoryJson.read(json, DirectoryExcerpt.class), DirectoryJson::write);
  private final Codec<DirectoryChange> changes =
      new Codec<>(DirectoryChange::fromJson, DirectoryChange::toJson);

  @Override
  public List<byte[]> seeds() {
    var state = new Directory();
    var seeds = new ArrayList<byte[]>();
    for (DirectoryChange change : fleetHistory()) {
      state.apply(change.toJson(), seeds.size());
      seeds.add(InputSplitter.tagged(CHANGE, change.toJson()));
      seeds.add(InputSplitter.tagged(SNAPSHOT, state.toJson()));
    }
    var excerpt =
        new DirectoryExcerpt(
            new Directory.Header(
                7,
                3,
                null,
                null,
                null,
                ClusterId.of(7).descendant(1, 9),
                new FenceRecord(
                    7,
                    1,
                    List.of(
                        new Standing(
                            new ServerId("s9"), new Address("h", 1), ClusterId.of(8), true))),
                null,
                11,
                true,
                new Succession(6, true, 5)),
            List.of("json"),
            List.copyOf(state.positions()),
            List.of(new DirectoryExcerpt.Orphan(new GroupId(2), true)),
            List.copyOf(state.boards()));
    seeds.add(InputSplitter.tagged(EXCERPT, excerpts.write(excerpt)));
    return seeds;
  }

  @Override
  public boolean feed(byte[] input) {
    try {
      byte[] json = InputSplitter.untagged(input);
      return switch (InputSplitter.tagOf(input)) {
        case SNAPSHOT -> snapshots.feed(json);
        case EXCERPT -> excerpts.feed(json);
        default -> changes.feed(json);
      };
    } catch (BadInputException e) {
      return false;
    }
  }

  private static List<DirectoryChange> fleetHistory() {
    List<ServerId> ids = Stream.of("a", "b", "c", "d").map(ServerId::new).toList();
    List<ServerId> none = List.of();
    var roster = new Roster(ids.subList(0, 3));
    var group = new GroupId(2);
    var changes =
        new ArrayList<DirectoryChange>(List.of(new DirectoryChange.FoundCluster(7, roster)));
    for (ServerId id : ids) {
      var entry =
          new ServerEntry(
              new Member(id, 1), new Address("h", 1), id.name(), List.of(), new Build("next", 12));
      changes.add(new DirectoryChange.Register(entry, 0));
    }
    var settings = new BoardSettings("json", 3, "", roster.servers(), "");
    changes.addAll(
        List.of(
            new DirectoryChange.CreateBoard("n", settings, "{}", none),
            new DirectoryChange.Refound("n", new GroupId(1), none),
            new DirectoryChange.MarkFounded("n", group),
            new DirectoryChange.Finalize(12),
            new DirectoryChange.RecordFormat(13),
            new DirectoryChange.PauseReplacement(true),
            new DirectoryChange.Resize(DirectoryApp.NAME, 4, none),
            new DirectoryChange.Report(
                List.of(
                    new DirectoryChange.Report.Installed(
                        DirectoryApp.GROUP, roster.with(ids.get(3))))),
            new DirectoryChange.ReportRates(
                List.of(new DirectoryChange.ReportRates.Rate(group, 2_000))),
            new DirectoryChange.Testify(new Member(ids.get(0), 1), true),
            new DirectoryChange.Review(List.of(group), new RebalanceScope(ids.subList(0, 1), true)),
            new DirectoryChange.IssueEras(
                List.of(
                    new DirectoryChange.IssueEras.Issue(
                        group, 0, 0, ids.subList(0, 2), ids.subList(2, 3), 1, 0))),
            new DirectoryChange.Delete("n", none),
            new DirectoryChange.Forget(group),
            new DirectoryChange.Assign(ids.get(3), FleetPosition.Duty.DRAINED, none)));
    return changes;
  }
}
