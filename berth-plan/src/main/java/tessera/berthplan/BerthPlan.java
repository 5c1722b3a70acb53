package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/** A lawful plan, with its indexes, its hash and its size. Only a {@link Draft} changes it. */
final class BerthPlan implements State {
  private final Equipment berths = new Equipment(Kind.BERTH);
  private final Equipment cranes = new Equipment(Kind.CRANE);

  /** Sorted, so that equal plans are written as equal bytes. */
  private final SortedIndex<Booking> byId = new SortedIndex<>();

  private StateHash callsHash = StateHash.ZERO;
  private Size size = Size.EMPTY;
  private final Holds holds = new Holds();

  /** What a plan can be too full of, apart from equipment. */
  record Size(int calls, int bytes) {
    static final Size EMPTY = new Size(0, PlanJson.EMPTY_BYTES);
  }

  @Override
  public Optional<Rejection> apply(byte[] opsJson, long seq) {
    var draft = new Draft(this);
    Optional<Rejection> rejection = judge(Parser.ops(opsJson), seq, draft);
    if (rejection.isEmpty()) {
      draft.commit();
    }
    return rejection;
  }

  @Override
  public HoldAttempt hold(byte[] opsJson) {
    List<Op> ops = Parser.ops(opsJson);
    var draft = new Draft(this);
    // The part's seq is not known yet, so room is held for the longest that a version can be.
    Optional<Rejection> rejection = judge(ops, Limits.MAX_INTEGER, draft);
    return rejection.isPresent() ? rejection.get() : new HeldPart(ops, Footprint.of(ops, draft));
  }

  private Optional<Rejection> judge(List<Op> ops, long seq, Draft draft) {
    Optional<Rejection> own = draft.run(ops, seq).or(draft::check);
    return holds.isEmpty() ? own : holds.collision(Footprint.of(ops, draft), this).or(() -> own);
  }

  @Override
  public StateHash hash() {
    return callsHash.plus(berths.hash()).plus(cranes.hash());
  }

  @Override
  public byte[] toJson() {
    return PlanJson.write(berths, cranes, byId, size.bytes());
  }

  Equipment berths() {
    return berths;
  }

  Equipment cranes() {
    return cranes;
  }

  Size size() {
    return size;
  }

  void setSize(Size size) {
    this.size = size;
  }

  @Nullable Call find(String id) {
    byte[] utf8 = id.getBytes(UTF_8);
    Booking booking = byId.first(placeOf(utf8));
    return booking != null && booking.compareId(utf8) == 0 ? booking.toCall() : null;
  }

  void add(Call call) {
    var booking = new Booking(call, berths, cranes);
    byId.insert(placeOf(call.id().getBytes(UTF_8)), booking);
    booking.resources().forEach(resource -> resource.hold(booking));
    callsHash = callsHash.plus(PartHash.of(call));
  }

  void remove(Call call) {
    Predicate<Booking> place = placeOf(call.id().getBytes(UTF_8));
    Booking booking = Objects.requireNonNull(byId.first(place));
    byId.remove(place);
    booking.resources().forEach(resource -> resource.release(booking));
    callsHash = callsHash.minus(PartHash.of(call));
  }

  /** The work done so far, in bookings looked at. Every way to a booking leads through an index. */
  long visits() {
    return byId.visits()
        + Stream.of(berths, cranes)
            .flatMap(equipment -> equipment.inOrder().stream())
            .mapToLong(Resource::visits)
            .sum();
  }

  private static Predicate<Booking> placeOf(byte[] id) {
    return booking -> booking.compareId(id) >= 0;
  }

  private final class HeldPart implements Hold {
    private final List<Op> ops;
    private final Footprint footprint;

    HeldPart(List<Op> ops, Footprint footprint) {
      this.ops = ops;
      this.footprint = footprint;
      holds.add(footprint);
    }

    @Override
    public void apply(long seq) {
      release();
      var draft = new Draft(BerthPlan.this);
      draft
          .run(ops, seq)
          .or(draft::check)
          .ifPresent(
              rejection -> {
                throw new IllegalStateException(
                    "a held part does not apply: " + rejection.message());
              });
      draft.commit();
    }

    @Override
    public void release() {
      holds.remove(footprint);
    }
  }
}
