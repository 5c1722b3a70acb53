package tessera.board;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.board.history.HistoryStore;
import tessera.group.api.Group;
import tessera.runtime.Clock;

/** Asks a board's other members in turn for a page that a watcher needs, and this replica lacks. */
record PeerPageReader(ServerId self, HistoryCopier.Sender sender, Clock clock)
    implements HistoryStore.PeerPages {

  private static final int MAX_EDITS = 64;

  @Override
  public void read(Group group, Request.History page, Consumer<List<Event.Edit>> done) {
    var part = new Request.History(page.board(), page.after(), Math.min(page.limit(), MAX_EDITS));
    Iterator<ServerId> peers =
        group.roster().servers().stream()
            .filter(server -> !server.equals(self) && group.isWorkingAt(server))
            .iterator();
    ask(peers, group, new Request.HistoryCopy(group.roster().era(), part), done);
  }

  private void ask(
      Iterator<ServerId> peers,
      Group group,
      Request.HistoryCopy request,
      Consumer<List<Event.Edit>> done) {
    if (!peers.hasNext()) {
      done.accept(List.of());
      return;
    }
    sender.send(
        peers.next(),
        group.id(),
        request,
        clock.nanos() + HistoryCopier.PAGE_NANOS,
        answer -> {
          if (answer instanceof Answer.Edits edits && !edits.events().isEmpty()) {
            done.accept(edits.events());
          } else {
            ask(peers, group, request, done);
          }
        });
  }
}
