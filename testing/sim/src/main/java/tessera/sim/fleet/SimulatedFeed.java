package tessera.sim.fleet;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.check.Tag;

/**
 * A client that keeps many edits of one board in flight, and orders them by {@code follows} alone.
 * Unlike the libraries, it retries each edit by itself through any server, so they often arrive in
 * the wrong order.
 */
public final class SimulatedFeed {
  private final SimulatedFleet fleet;
  private final String name;
  private final SimulatedClient client;
  private final SimulatedBoard board;
  private final List<Item> items = new ArrayList<>();

  /** The edits before this index have ended. */
  private int ended;

  private long lastN;

  /** No other client may have this name. */
  public SimulatedFeed(SimulatedFleet fleet, String name, SimulatedBoard board) {
    this.fleet = fleet;
    this.name = name;
    this.client = fleet.planner(name).withAttempts(1);
    this.board = board;
  }

  public Item submit(ServerId server, String... ops) {
    return add(new Item(List.of(ops), null), server);
  }

  /** Sends an amendment on condition that the call is as an earlier edit of this feed leaves it. */
  public Item submitIfWrittenBy(Item writer, ServerId server, String op) {
    return add(new Item(List.of(op), writer), server);
  }

  private Item add(Item item, ServerId server) {
    items.add(item);
    item.rename(server);
    item.attempt(server);
    return item;
  }

  public boolean isOver() {
    return ended == items.size();
  }

  @Override
  public String toString() {
    return name + " has ended " + ended + " of " + items.size() + " edits of " + board.name();
  }

  private long settled() {
    return items.stream()
            .skip(ended)
            .mapToLong(item -> item.earlier.isEmpty() ? item.n : item.earlier.get(0).n())
            .min()
            .orElse(lastN + 1)
        - 1;
  }

  /** One edit, under all the names that it takes. */
  public final class Item {
    private final int index = items.size();
    private final List<String> ops;
    private final @Nullable Item writer;
    private final long writersN;
    private final List<Answer> answers = new ArrayList<>();
    private final List<EditId> earlier = new ArrayList<>();
    private Tag tag = Tag.NONE;
    private long n;
    private long atMillis;
    private long seq;
    private boolean isDecided;

    private Item(List<String> ops, @Nullable Item writer) {
      this.ops = ops;
      this.writer = writer;
      this.writersN = writer == null ? 0 : writer.n;
    }

    public List<Answer> answers() {
      return List.copyOf(answers);
    }

    /** Returns 0 unless the edit is confirmed. */
    public long seq() {
      return seq;
    }

    private void rename(ServerId server) {
      if (n != 0 && earlier.size() < Request.Edit.MAX_RETRIES) {
        earlier.add(new EditId("planner", name, n));
      }
      n = ++lastN;
      atMillis = fleet.server(server).wallMillis();
      tag = new Tag(fleet.world().newId());
      fleet.world().tell(observer -> observer.onEditMade(request()));
      fleet.world().tell(observer -> observer.onEditOfFeed(tag, name, index));
    }

    private Request.Edit request() {
      List<String> guarded =
          writer == null
              ? ops
              : List.of(Ops.ifVersion(writer.seq != 0 ? writer.seq : -writersN, ops.get(0)));
      var part = new Request.Part(board.name(), Ops.tagged(tag, guarded));
      long follows = index > ended ? items.get(index - 1).n : 0;
      return new Request.Edit(
          "planner",
          name,
          n,
          atMillis,
          settled(),
          List.of(part),
          follows,
          List.copyOf(earlier),
          false);
    }

    private void attempt(ServerId server) {
      if (writer != null && (writer.n != writersN || (writer.isDecided && writer.seq == 0))) {
        end(); // The version that it names will never exist.
      } else {
        client.send(request(), server).whenOver(this::onAnswer);
      }
    }

    private void onAnswer(Submission attempt) {
      answers.add(attempt.lastAnswer());
      if (attempt.isRejectedAs("held")) {
        client.retry(
            answers.size(),
            server -> {
              rename(server);
              attempt(server);
            });
      } else if (attempt.lastAnswer().equals(Answer.Invalid.BEFORE_LOSS)) {
        client.retry(
            answers.size(),
            server -> {
              atMillis = Math.max(atMillis, fleet.server(server).wallMillis());
              attempt(server);
            });
      } else if (attempt.isFinal()) {
        seq = attempt.isConfirmed() ? attempt.seq() : 0;
        end();
      } else {
        client.retry(answers.size(), this::attempt);
      }
    }

    private void end() {
      isDecided = true;
      while (!isOver() && items.get(ended).isDecided) {
        ended++;
      }
    }
  }
}
