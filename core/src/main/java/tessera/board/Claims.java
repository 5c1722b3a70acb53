package tessera.board;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Step;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A board's part in Skeen's algorithm (promise 4). It votes with the next timestamp of its logical
 * clock, an edit's final timestamp is the highest of its votes, and every board applies edits in
 * the order of those. One order over all boards has no cycle.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
final class Claims {
  /** Beyond this many, the board votes no. Only a long doubt gets near it. */
  static final int MAX_OPEN = 8_192;

  /** The same for their operations, which every snapshot and every read's answer must carry. */
  static final int MAX_OPEN_BYTES = 16 << 20;

  private final Content content;
  private final Consumer<Claim> onTurn;
  private final TreeMap<Long, Claim> byVote = new TreeMap<>();
  private final Map<EditId, Claim> byId = new HashMap<>();
  private final TreeSet<Claim> waiting = new TreeSet<>(Claim.IN_TURN);
  private long clock;
  private int openBytes;
  private boolean isSealed;

  /** The listener is told of each claim whose turn came, before the next is applied. */
  Claims(Content content, Consumer<Claim> onTurn) {
    this.content = content;
    this.onTurn = onTurn;
  }

  /** Every claim made so far has a vote up to this, and every later one above it. */
  long clock() {
    return clock;
  }

  boolean isEmpty() {
    return byVote.isEmpty();
  }

  int size() {
    return byVote.size();
  }

  /** From now on the board votes no. */
  void seal() {
    isSealed = true;
    applyInTurn();
  }

  boolean isSealed() {
    return isSealed;
  }

  /** Oldest first. */
  Collection<Claim> all() {
    return byVote.values();
  }

  @Nullable Claim find(long vote) {
    return byVote.get(vote);
  }

  /** The edits that hold something here, oldest first. */
  Stream<Claim> pending() {
    return byVote.values().stream().filter(claim -> !claim.isFence() && claim.seq() == 0);
  }

  Answer onAsk(Step.Ask ask, long position) {
    Part part = Part.of(ask, position);
    Claim earlier = byId.get(ask.id());
    if (earlier != null && isSameAsk(earlier, part, ask)) {
      return new Answer.Voted(earlier.vote());
    }
    return claim(part, new Claim.Decider(ask.boards().get(0), ask.deciderView(), ask.atMillis()));
  }

  /** An attempt with another {@code at} may outlive the outcome that releases this hold. */
  private static boolean isSameAsk(Claim claim, Part part, Step.Ask ask) {
    Claim.Decider decider = claim.decider();
    return decider != null
        && decider.atMillis() == ask.atMillis()
        && claim.part().with().equals(part.with())
        && Arrays.equals(claim.part().opsJson(), part.opsJson());
  }

  /** Holds a part and votes yes, or says why not. */
  Answer claim(Part part, Claim.@Nullable Decider decider) {
    if (byId.containsKey(part.id())) {
      return content.toAnswer(
          new Rejection(Rejection.HELD, "another attempt at this edit is under way"));
    }
    if (isSealed) {
      return Refusals.aborted(content.name(), "board " + content.name() + " is being deleted");
    }
    if (byVote.size() >= MAX_OPEN || openBytes + part.opsJson().length > MAX_OPEN_BYTES) {
      return Refusals.aborted(content.name(), "too many multi-board edits are under way");
    }
    HoldAttempt attempt = content.hold(part);
    return attempt instanceof Hold hold
        ? vote(new Claim(++clock, part, decider, hold))
        : content.toAnswer((Rejection) attempt);
  }

  Answer onFence(EditId id) {
    Claim earlier = byId.get(id);
    if (earlier != null) {
      return new Answer.Voted(earlier.vote());
    }
    if (isSealed) {
      return Refusals.sealed();
    }
    return byVote.size() >= MAX_OPEN
        ? Refusals.overloaded("too many multi-board edits and reads are under way")
        : vote(new Claim(++clock, Claim.fencePart(id), null, null));
  }

  /** Moving the clock puts every later vote, and so every later edit, behind this one. */
  void commit(long vote, long timestamp) {
    Claim claim = byVote.get(vote);
    if (claim != null && !claim.isCommitted()) {
      waiting.remove(claim);
      claim.commit(timestamp);
      waiting.add(claim);
      clock = Math.max(clock, timestamp);
      applyInTurn();
    }
  }

  /** Drops a claim that is undecided or done. One that awaits its turn is past recall. */
  void release(long vote) {
    Claim claim = byVote.get(vote);
    if (claim != null && (!claim.isCommitted() || claim.seq() != 0)) {
      waiting.remove(claim);
      claim.releaseFrom(content);
      forget(claim);
      applyInTurn();
    }
  }

  void write(Encoder out) {
    out.number(clock).flag(isSealed).list(byVote.values(), Claim::write);
  }

  void read(Decoder in) {
    clock = in.number();
    isSealed = in.flag();
    in.list(from -> Claim.read(from, content)).forEach(this::add);
  }

  private Answer vote(Claim claim) {
    add(claim);
    return new Answer.Voted(claim.vote());
  }

  private void add(Claim claim) {
    byVote.put(claim.vote(), claim);
    byId.put(claim.part().id(), claim);
    openBytes += claim.part().opsJson().length;
    if (claim.seq() == 0) {
      waiting.add(claim);
    }
  }

  /**
   * Between messages, whether a part has had its turn, and the application has failed to apply it.
   * It keeps its place, so the edit is not confirmed, and no default read shows this board without
   * it.
   */
  boolean isStuck() {
    return isDue();
  }

  private boolean isDue() {
    return !waiting.isEmpty() && waiting.first().isCommitted();
  }

  /** Applies what is due. If the board is stuck, any change of its state is worth another try. */
  void applyInTurn() {
    while (isDue()) {
      Claim claim = waiting.first();
      if (!claim.applyTo(content, isSealed)) {
        return;
      }
      waiting.remove(claim);
      // Any other claim stays, to repeat its seq until its decider has that.
      if (claim.decider() == null) {
        forget(claim);
      }
      onTurn.accept(claim);
    }
  }

  private void forget(Claim claim) {
    byVote.remove(claim.vote());
    byId.remove(claim.part().id());
    openBytes -= claim.part().opsJson().length;
  }
}
