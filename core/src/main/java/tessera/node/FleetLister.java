package tessera.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Service;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryForwarder;
import tessera.routing.RoutingRefusals;
import tessera.runtime.Clock;

/**
 * Lists all the fleet's servers and boards, from the mirror if it is whole and otherwise by asking
 * a keeper.
 */
final class FleetLister {
  /** Limits concurrent listings, because each buffers all rosters until its last page arrives. */
  private static final int MAX_OPEN = 32;

  private static final long TIMEOUT_NANOS = SECONDS.toNanos(4);

  private final DirectoryMirror mirror;
  private final ClusterInspector inspector;
  private final DirectoryForwarder directoryForwarder;
  private final Clock clock;
  private int open;

  FleetLister(
      DirectoryMirror mirror,
      ClusterInspector inspector,
      DirectoryForwarder directoryForwarder,
      Clock clock) {
    this.mirror = mirror;
    this.inspector = inspector;
    this.directoryForwarder = directoryForwarder;
    this.clock = clock;
  }

  void servers(Consumer<List<Service.ServerInfo>> found, Consumer<Answer> failed) {
    if (mirror.isWhole()) {
      found.accept(inspector.judge(inspector.sites()));
      return;
    }
    directoryForwarder.refer(
        new Command.ListSites(),
        clock.nanos() + TIMEOUT_NANOS,
        answer -> {
          if (answer instanceof Report.Sites all) {
            found.accept(inspector.judge(all.sites()));
          } else {
            failed.accept(answer);
          }
        });
  }

  void placement(Consumer<Iterator<Map<String, List<ServerId>>>> found, Consumer<Answer> failed) {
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
