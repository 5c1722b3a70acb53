package tessera.bench.load;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tessera.client.Outcome;

/** One simulated user's client. Call it only on its driver's event loop. */
interface Planner {
  /** Returns the {@code client} that its edits bear. */
  String id();

  /** Sends everything to this server, whatever the answers advise. */
  void stayWith(String server);

  /** Reaches the server of {@code home}, and gives each watched board's events to its checker. */
  CompletableFuture<?> connect(Board home, Collection<Board> watched);

  /**
   * Applies an edit, whose parts are in the order of their boards' names.
   *
   * @param ordered whether it must follow this planner's earlier edits to any of its boards
   */
  void edit(List<OperationMix.Part> parts, boolean ordered, Consumer<Outcome> done);

  /** Ends the edits that have no outcome yet. */
  void close();
}
