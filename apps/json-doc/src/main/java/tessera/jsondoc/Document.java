package tessera.jsondoc;

import java.util.List;
import java.util.Optional;
import tessera.app.Format14Rules;
import tessera.app.Format7Hash;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.SelfCheckingState;
import tessera.app.SizedState;
import tessera.app.StateHash;

/**
 * The state of one JSON board: a document and its holds. Whether a patch applies depends only on
 * the values that it locks and on the space that is left. A hold therefore keeps the patch's locks
 * and reserves its peak growth.
 */
final class Document implements SizedState, SelfCheckingState, Format7Hash, Format14Rules {
  /** The largest document, in the units of {@link Value#size}. */
  static final int MAX_SIZE = 16 << 20;

  static final int MAX_DEPTH = 64;

  /** The heap that a value's objects take, beyond what {@link Value#size} charges for it. */
  private static final int OBJECT_BYTES = 200;

  /** The most heap that a unit of {@link Value#size} stands for, as in an array of zeros. */
  private static final int MAX_BYTES_PER_UNIT = 1 + OBJECT_BYTES / Value.OVERHEAD_BYTES;

  private final LockTable locks = new LockTable();
  private Value root;
  private long heldGrowth;
  private long heldShrinkage;
  private boolean checksAbsence;

  Document(Value root) {
    this.root = root;
  }

  @Override
  public Optional<Rejection> apply(byte[] opsJson, long seq) {
    var draft = new Draft(root, Parser.recent().take(opsJson), checksAbsence);
    Optional<Rejection> rejection = collision(draft).or(draft::rejection);
    if (rejection.isEmpty()) {
      root = draft.result();
    }
    return rejection;
  }

  @Override
  public HoldAttempt hold(byte[] opsJson) {
    var draft = new Draft(root, Parser.recent().take(opsJson), checksAbsence);
    Optional<Rejection> rejection = collision(draft).or(draft::rejection);
    return rejection.isPresent() ? rejection.get() : new HeldPatch(opsJson.clone(), draft);
  }

  @Override
  public void followFormat14(boolean isActive) {
    checksAbsence = isActive;
  }

  Value root() {
    return root;
  }

  @Override
  public StateHash hash() {
    return root.hash();
  }

  @Override
  public boolean matchesItsHash() {
    return HashCheck.isSound(root);
  }

  @Override
  public StateHash hashInFormat7() {
    return FormerHash.of(root);
  }

  @Override
  public byte[] toJson() {
    return root.toJson();
  }

  /** A copy shares its original's memory only until the document is restored, so both count. */
  @Override
  public long memoryBytes() {
    return memoryOf(root) + MAX_BYTES_PER_UNIT * heldGrowth;
  }

  @Override
  public long growthBound(byte[] opsJson, long bytesBefore) {
    long most = Math.max(bytesBefore, (long) MAX_BYTES_PER_UNIT * MAX_SIZE);
    long bytes = bytesBefore;
    long copies = 0;
    for (Op op : Parser.recent().get(opsJson)) {
      if (op instanceof Op.Add add) {
        bytes += memoryOf(add.path()) + memoryOf(add.value());
      } else if (op instanceof Op.Replace replace) {
        bytes += memoryOf(replace.value());
      } else if (op instanceof Op.Move move) {
        bytes += memoryOf(move.path());
      } else if (op instanceof Op.Copy copy) {
        bytes += memoryOf(copy.path());
        copies++;
      }
    }
    // Each copy may double the document.
    for (; copies > 0 && bytes < most; copies--) {
      bytes = Math.min(most, 2 * bytes);
    }
    return bytes - bytesBefore;
  }

  @Override
  public boolean mayMultiply() {
    return true;
  }

  private static long memoryOf(Value value) {
    return value.size() + (long) OBJECT_BYTES * value.values();
  }

  private static long memoryOf(Pointer path) {
    return Scalar.quote(path.text()).length;
  }

  private Optional<Rejection> collision(Draft draft) {
    for (Lock lock : draft.locks()) {
      if (locks.collidesWith(lock)) {
        return held(Pointer.quote(lock.place()));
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
   * document. Nor does it keep its parsed operations, which can take a hundred times their text.
   */
  private final class HeldPatch implements Hold {
    private final byte[] opsJson;
    private final List<Lock> held;
    private final long growth;
    private final long shrinkage;

    HeldPatch(byte[] opsJson, Draft draft) {
      this.opsJson = opsJson;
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
      // The hold may have been granted before its board checked for absence.
      var draft = new Draft(root, Parser.recent().take(opsJson), false);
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
