package tessera.board;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.CatalogAnswer;
import tessera.api.MultiBoardStep;
import tessera.app.App;
import tessera.app.SearchingApp;
import tessera.board.machine.BoardMessage;

/** Searches one replica, which must be able to answer. A deleted board has no match. */
public record BoardSearch(Board board, SearchingApp.Search search) {
  /**
   * Whether a default read could show a match. Another member may have delivered, and so confirmed,
   * a message that this one has only logged.
   */
  public boolean mayHaveMatch() {
    return app() instanceof SearchingApp app
        && (!matches(1).isEmpty()
            || board.pending().stream().anyMatch(held -> app.mayAddMatch(held.opsJson(), search))
            || board
                .group()
                .hasUndelivered(it -> it == null || mayAddMatch(app, BoardMessage.read(it))));
  }

  private boolean mayAddMatch(SearchingApp app, BoardMessage logged) {
    BoardMessage message = logged.withoutCarriedSteps();
    if (message instanceof BoardMessage.Edit edit) {
      return edit.hasOps() && app.mayAddMatch(edit.opsJson(), search);
    } else if (message instanceof BoardMessage.Decide decide) {
      return app.mayAddMatch(decide.own().opsJson(), search);
    } else if (message instanceof BoardMessage.Asked asked) {
      return asked.step() instanceof MultiBoardStep.Ask ask
          && app.mayAddMatch(ask.opsJson(), search);
    }
    return message.maySetMarks();
  }

  /** Answers a {@link tessera.api.CatalogRequest.Find}, with one match more than a client gets. */
  void serve(Consumer<Answer> answer) {
    board.whenCurrent(
        answer,
        current -> {
          var found = new ArrayList<CatalogAnswer.Matches.Match>();
          List<SearchingApp.Match> all =
              matches(CatalogAnswer.Matches.MAX + 1).stream()
                  .sorted(Comparator.comparing(SearchingApp.Match::item))
                  .toList();
          long bytes = 0;
          while (found.size() < all.size() && bytes < CatalogAnswer.Matches.MAX_BYTES) {
            SearchingApp.Match next = all.get(found.size());
            byte[] json = next.json().get();
            found.add(
                new CatalogAnswer.Matches.Match(board.name(), board.seq(), next.item(), json));
            bytes += json.length;
          }
          current.accept(
              new CatalogAnswer.Matches(found, true, found.size() < all.size(), List.of()));
        });
  }

  private List<SearchingApp.Match> matches(int limit) {
    return app() instanceof SearchingApp app && !board.isDeleted()
        ? app.find(board.state(), search, limit)
        : List.of();
  }

  private App app() {
    return board.machine().content().app();
  }
}
