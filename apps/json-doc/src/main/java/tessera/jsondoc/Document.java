package tessera.jsondoc;

import java.util.List;
import java.util.Optional;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/**
 * The state of one JSON board: a document and its holds. Whether a patch applies depends only on
 * the values that it locks and on the space that is left. A hold therefore keeps the patch's locks
 * and reserves its peak growth.
 */
final class Document implements State {
  /** The largest document, in the units of {@link Value#size}. */
  static final int MAX_SIZE = 16 << 20;

  static final int MAX_DEPTH = 64;

  private final LockTable locks = new LockTable();
  private Value root;
  private long heldGrowth;
  private long heldShrinkage;

  Document(Value root) {
    this.root = root;
  }

  @Override
  public Optional<Rejection> apply(byte[] opsJson, long seq) {
    var draft = new Draft(root, Parser.patch(opsJson));
    Optional<Rejection> rejection = collision(draft).or(draft::rejection);
    if (rejection.isEmpty()) {
      root = draft.result();
    }
    return rejection;
  }

  @Override
  public HoldAttempt hold(byte[] opsJson) {
    List<Op> ops = Parser.patch(opsJson);
    var draft = new Draft(root, ops);
    Optional<Rejection> rejection = collision(draft).or(draft::rejection);
    return rejection.isPresent() ? rejection.get() : new HeldPatch(ops, draft);
  }

  @Override
  public StateHash hash() {
    return root.hash();
  }

  @Override
  public byte[] toJson() {
    return root.toJson();
  }

  private Optional<Rejection> collision(Draft draft) {
    for (Lock lock : draft.locks()) {
      if (locks.collidesWith(lock)) {
        return held(lock.place().toString());
      }
    }
    long peak = root.size() + draft.peakGrowth();
    boolean dependsOnHolds = peak + heldGrowth > MAX_SIZE && peak - heldShrinkage <= MAX_SIZE;
    return dependsOnHolds ? held("the document's last room") : Optional.empty();
  }

  private static Optional<Rejection> held(String what) {
    return Optional.of(new Rejection(Rejection.HELD, "an edit of several boards holds " + what));
  }

  /**
   * A held patch. It does not keep its draft, which would retain a whole old version of the
   * document.
   */
  private final class HeldPatch implements Hold {
    private final List<Op> ops;
    private final List<Lock> held;
    private final long growth;
    private final long shrinkage;

    HeldPatch(List<Op> ops, Draft draft) {
      this.ops = ops;
      held = draft.locks();
      growth = draft.peakGrowth();
      shrinkage = Math.max(0, -draft.growth());
      held.forEach(locks::add);
      heldGrowth += growth;
      heldShrinkage += shrinkage;
    }

    @Override
    public void apply(long seq) {
      release();
      var draft = new Draft(root, ops);
      if (draft.rejection().isPresent()) {
        throw new IllegalStateException("a held patch does not apply: " + draft.rejection().get());
      }
      root = draft.result();
    }

    @Override
    public void release() {
      held.forEach(locks::remove);
      heldGrowth -= growth;
      heldShrinkage -= shrinkage;
    }
  }
}
