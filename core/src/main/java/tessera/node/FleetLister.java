package tessera.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Service;
import tessera.api.Siblings;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryForwarder;
import tessera.group.api.Roster;
import tessera.routing.RoutingRefusals;
import tessera.routing.Slices;
import tessera.runtime.Clock;

/**
 * Lists all the fleet's servers and boards, from the mirror if it is whole and otherwise by asking
 * a keeper. Each lane adds what it knows of its own neighbours and sequencers.
 */
final class FleetLister {
  /** Limits concurrent listings, because each buffers all rosters until its last page arrives. */
  private static final int MAX_OPEN = 32;

  private static final long TIMEOUT_NANOS = SECONDS.toNanos(4);

  /** If lanes differ about a server, the later of these counts. */
  private static final List<String> STATUSES = List.of("unknown", "down", "up");

  private final Siblings<FleetLister> lanes;
  private final DirectoryMirror mirror;
  private final ClusterInspector inspector;
  private final DirectoryForwarder directoryForwarder;
  private final Clock clock;
  private int open;

  FleetLister(
      Siblings<FleetLister> lanes,
      DirectoryMirror mirror,
      ClusterInspector inspector,
      DirectoryForwarder directoryForwarder,
      Clock clock) {
    this.lanes = lanes;
    this.mirror = mirror;
    this.inspector = inspector;
    this.directoryForwarder = directoryForwarder;
    this.clock = clock;
  }

  void servers(Consumer<List<Service.ServerInfo>> found, Consumer<Answer> failed) {
    if (mirror.isWhole()) {
      judge(inspector.sites(), found);
      return;
    }
    directoryForwarder.refer(
        new Command.ListSites(),
        clock.nanos() + TIMEOUT_NANOS,
        answer -> {
          if (answer instanceof Report.Sites all) {
            judge(all.sites(), found);
          } else {
            failed.accept(answer);
          }
        });
  }

  private void judge(List<Report.Site> sites, Consumer<List<Service.ServerInfo>> found) {
    BinaryOperator<Service.ServerInfo> surer =
        BinaryOperator.maxBy(Comparator.comparingInt(it -> STATUSES.indexOf(it.status())));
    lanes.readAll(
        lane -> lane.inspector.judge(sites),
        all -> {
          var merged = new LinkedHashMap<ServerId, Service.ServerInfo>();
          all.forEach(lane -> lane.forEach(server -> merged.merge(server.id(), server, surer)));
          found.accept(List.copyOf(merged.values()));
        });
  }

  void placement(Consumer<Iterator<Map<String, List<ServerId>>>> found, Consumer<Answer> failed) {
    int asker = lanes.own();
    lanes.<List<Map.Entry<String, ServerId>>>askAll(
        (lane, answer) -> lane.listSequencersFor(asker, answer),
        all -> {
          var sequencers = new HashMap<String, ServerId>();
          all.forEach(lane -> lane.forEach(it -> sequencers.put(it.getKey(), it.getValue())));
          rosters(slices -> found.accept(new Amended(slices, sequencers)), failed);
        });
  }

  /** The lane that asks looks up its own as it goes along. */
  private void listSequencersFor(int asker, Consumer<List<Map.Entry<String, ServerId>>> answer) {
    if (asker == lanes.own()) {
      answer.accept(List.of());
    } else {
      Slices.collect(inspector.sequencers(), clock, answer);
    }
  }

  /** Slices of the placement, with the sequencers that other lanes know put first. */
  private record Amended(
      Iterator<Map<String, List<ServerId>>> slices, Map<String, ServerId> sequencers)
      implements Iterator<Map<String, List<ServerId>>> {
    @Override
    public boolean hasNext() {
      return slices.hasNext();
    }

    @Override
    public Map<String, List<ServerId>> next() {
      var slice = new LinkedHashMap<>(slices.next());
      slice.replaceAll(
          (board, roster) -> {
            ServerId sequencer = sequencers.get(board);
            return sequencer == null ? roster : new Roster(roster).ledBy(sequencer).servers();
          });
      return slice;
    }
  }

  private void rosters(
      Consumer<Iterator<Map<String, List<ServerId>>>> found, Consumer<Answer> failed) {
    if (mirror.isWhole()) {
      found.accept(inspector.placement());
    } else if (open >= MAX_OPEN) {
      failed.accept(RoutingRefusals.overloaded("too many ask this server for the placement"));
    } else {
      open++;
      new Pages(found, failed).fetchAfter("");
    }
  }

  private final class Pages {
    private final List<Map<String, List<ServerId>>> pages = new ArrayList<>();
    private final long deadlineNanos = clock.nanos() + TIMEOUT_NANOS;
    private final Consumer<Iterator<Map<String, List<ServerId>>>> found;
    private final Consumer<Answer> failed;

    Pages(Consumer<Iterator<Map<String, List<ServerId>>>> found, Consumer<Answer> failed) {
      this.found = found;
      this.failed = failed;
    }

    void fetchAfter(String name) {
      directoryForwarder.refer(new Command.ListRosters(name), deadlineNanos, this::onAnswer);
    }

    private void onAnswer(Answer answer) {
      if (!(answer instanceof Report.Rosters page)) {
        open--;
        failed.accept(answer);
        return;
      }
      pages.add(inspector.amended(page.rosters()));
      if (page.last() != null) {
        fetchAfter(page.last());
      } else {
        open--;
        found.accept(pages.iterator());
      }
    }
  }
}
