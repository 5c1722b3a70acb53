package tessera.board;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Answer.Lacking.Why;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.board.history.HistoryStore;
import tessera.board.history.PeerHistory.Page;
import tessera.board.history.PeerHistory.Verdict;
import tessera.group.api.Group;
import tessera.group.api.Holding;
import tessera.runtime.Clock;

/** Asks a board's other members in turn for a page that this replica lacks. */
record PeerPageReader(ServerId self, HistoryCopier.Sender sender, Clock clock)
    implements HistoryStore.PeerPages {

  private static final int MAX_EDITS = 64;

  @Override
  public void read(Group group, Request.History page, Consumer<Page> done) {
    var part = new Request.History(page.board(), page.after(), Math.min(page.limit(), MAX_EDITS));
    List<ServerId> others =
        group.roster().servers().stream().filter(server -> !server.equals(self)).toList();
    ask(
        others.stream().filter(group::isWorkingAt).toList().iterator(),
        group,
        new Request.HistoryCopy(group.roster().era(), part),
        others.stream().allMatch(group::isWorkingAt) ? Verdict.DISCARDED : Verdict.IN_DOUBT,
        done);
  }

  private void ask(
      Iterator<ServerId> peers,
      Group group,
      Request.HistoryCopy request,
      Verdict soFar,
      Consumer<Page> done) {
    if (!peers.hasNext()) {
      done.accept(Page.empty(soFar));
      return;
    }
    ServerId peer = peers.next();
    sender.send(
        peer,
        group.id(),
        request,
        clock.nanos() + HistoryCopier.PAGE_NANOS,
        answer -> {
          if (answer instanceof Answer.Edits edits && !edits.events().isEmpty()) {
            done.accept(new Page(Verdict.KEPT, edits.events()));
          } else {
            ask(peers, group, request, join(soFar, answer, group.holdingOf(peer)), done);
          }
        });
  }

  /** A member that lacks the edits, and is not copying any, has discarded or lost them. */
  private static Verdict join(Verdict soFar, Answer answer, Holding holding) {
    Why why = answer instanceof Answer.Lacking lack ? lack.why() : null;
    if (soFar == Verdict.OVER || why == Why.EXPIRED) {
      return Verdict.OVER;
    }
    return why == Why.GONE || (why == Why.MISSING && holding == Holding.WHOLE)
        ? soFar
        : Verdict.IN_DOUBT;
  }
}
