package tessera.bench.load;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tessera.client.Edit;
import tessera.client.Outcome;
import tessera.client.Session;

/** A planner that uses the Java client, as a user's program would. */
record LibraryPlanner(Session session) implements Planner {
  @Override
  public String id() {
    return session.id();
  }

  @Override
  public void stayWith(String server) {
    session.stayWith(server);
  }

  @Override
  public CompletableFuture<?> connect(Board home, Collection<Board> watched) {
    for (Board board : watched) {
      session.watch(
          board.id(), OrderChecker.FIRST_SEQ, board.orderChecker.newWatcher(System::nanoTime));
    }
    return Retry.of(() -> session.readAtLeast(home.id(), OrderChecker.FIRST_SEQ));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // An edit's future never fails.
  public void edit(List<OperationMix.Part> parts, boolean ordered, Consumer<Outcome> done) {
    Edit edit = Edit.on(parts.get(0).board().id(), opsOf(parts.get(0)));
    for (int i = 1; i < parts.size(); i++) {
      edit = edit.and(parts.get(i).board().id(), opsOf(parts.get(i)));
    }
    (ordered ? session.edit(edit) : session.editUnordered(edit)).thenAccept(done);
  }

  private static String opsOf(OperationMix.Part part) {
    return '[' + part.change().op() + ']';
  }

  @Override
  public void close() {
    session.close();
  }
}
